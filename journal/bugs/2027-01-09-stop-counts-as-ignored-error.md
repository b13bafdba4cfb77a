# A stop completed a job as an ignored error

**Found by** the independent check of the connectors at 41c8fb7b.

**How it showed.** A call that SIGTERM cuts short goes through the error expression, and an ignoreError completes its job as if the call had failed.

**Cause.** The error expression ran before the stop was looked at.

**Fix.** A call that a stop cuts short goes back to the cluster with its retries.

**Test.** `TestAStopIsNoErrorOfTheCall`.

**Cost.** None.
