# A lease token is refused as a request id

**Found by** an independent check.

**How it showed.** A worker that sent a job's lease token as the `Idempotency-Key` of its result always got 422.

**Cause.** The token was the request id of the node's own write, which had stored it.

**Fix.** The token and that id are made separately.

**Cost.** None.

**Test.** `TestALeaseTokenServesAsTheRequestIDOfItsResult` in the simulation.
