# A wait behind a held step misses a signal

**Found by** an independent check of `7db3989f`, from the manual and the journal.

**How it shows.** A suspension holds a job, a timer or a throw. A signal, or a message with a short time to live, comes for the wait behind that step. After the resumption the wait opens, and may wait for ever. `a46fcb10` delivered it from its queue.

**Why it stays.** That wait was not open, and a signal is owed only to the waits that are. Any slow worker has the same effect. Delivering it would need the queue that [was taken out](../2027-01-10-suspension-without-a-queue.md).

**Fix.** The guarantees said that all promises hold for a suspended instance, which read as if a suspension changed nothing. They now say that it can change how an instance ends, and what to do about it. No code has changed, so there is no new test.
