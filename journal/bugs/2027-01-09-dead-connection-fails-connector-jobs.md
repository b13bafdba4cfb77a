# All attempts went into one dead connection

**Found by** the independent check of the protocols at 41c8fb7b.

**How it showed.** The REST connector sends all attempts of all jobs into one HTTP/2 connection that has gone silent, so every instance gets an incident although the service is reachable.

**Cause.** A call that timed out left its HTTP/2 connection in the pool.

**Fix.** A time-out replaces the pool. Pings would be too slow for a short time-out.

**Test.** `TestAnAttemptDoesNotTakeTheConnectionOnWhichTheLastTimedOut`.

**Cost.** New connections to all hosts after a time-out.
