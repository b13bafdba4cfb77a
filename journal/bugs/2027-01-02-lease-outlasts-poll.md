# A job reads as leased to a poll that was answered without it

**How it showed.** Beside a fault or on saturated cores, a job's wait named a worker whose poll got no job (M25 in [the list of promises](../runs/promises.md)). `0bc56e4` showed it too.
In the four cases that were traced, another poll had the job within 6 s, although the lease was for 20 s. No job was lost, or held by two workers.

**Cause.** This is what [leased-to-nobody](2027-01-02-leased-to-nobody.md) has left. A leader leases jobs when it serves a fetch. If the answer takes too long, the worker's node gives the fetch up, and may answer the poll at once.
It tells the shard only at its next tick, up to 100 ms later, and the lease stands until that call has been served (`internal/cluster/dispatch/abandon.go`).
If the node dies or is cut off first, the lease lasts until it runs out, the shard changes leader, or the node is in touch again.

**Fix.** A poll that ends without jobs gets 504 while a fetch of its own is in doubt, and the shard is told at once. Zeebe's gRPC protocol says DEADLINE_EXCEEDED, because pyzeebe's worker does not survive ABORTED, and a job stream just polls again.
A lease still runs its course if the poll's node dies. A leader cannot tell whether that node died before or after it handed the job over, and must keep the lease in the second case.

**Test.** `TestAPollThatMayHoldALeaseIsNotToldThatItHasNone` in `internal/testing/sim/demand_test.go`. It also demands that another poll then gets the job within about 2 s.

**Cost.** None.
