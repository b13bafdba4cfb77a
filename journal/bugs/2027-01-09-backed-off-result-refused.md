# A suspended instance refuses the result of a job in back-off

**Found by.** The independent check that followed up open leads at `41c8fb7b`.

**How it showed.** The result got 409, and the job was handed out again after the resumption.

**Cause.** Only a job with an open wait had its result queued.

**Fix.** A result is queued for each job that accepts one.

**Test.** `TestASuspendedInstanceQueuesTheResultOfAJobInBackOff` in `internal/shard/out_of_order_writes_test.go`.

**Cost.** None.
