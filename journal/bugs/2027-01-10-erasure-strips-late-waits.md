# An erasure took the variables from other instances' late waits

**Found by** an independent check of `9f4c9c0c`, which had caused it. No release had it.

**How it showed.** Two of five nodes were down. One instance took a message and another threw a signal, and both were erased. When the nodes were back, the waits behind their overdue timers got the message and the signal without variables, and went on.

**Cause.** The erasure took the variables out of the one stored copy, from which late waits are served.

**Fix.** An erasure no longer touches messages and signals; see [the decision](../2027-01-10-erasing-copies.md).

**Cost.** [Those copies outlast an erasure](2027-01-10-erasure-leaves-more-than-listed.md) again.

**Test.** `TestALateWaitGetsItsVariablesAfterAnotherInstanceIsErased` in `internal/shard`.
