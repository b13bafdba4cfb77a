# paused-node-prolongs-handler

**Found by** the independent check of the promises at 4b37015e. With pauses of 700 ms and leases of 600 ms, 13 of 8,948 Go handlers began after their lease had ended.
The node counted a poll's wait until its answer, and the client took that moment for the lease's beginning.

It is the rest of handler-outlives-lease, whose [entry](2027-01-09-handler-outlives-lease.md) has the fix and the test.
