# A node that rebooted during a move said that it was ready too soon

**How it showed.** In seed 1000000033 of `TestFamiliesWithMoves`, a node rebooted just as a shard was sealed for a move to it. It was ready while that shard had no quorum, and then not ready when the move ended.

**Cause.** A successor that has not taken over has no say in readiness. That was so even after a restart, when the node's copy of the parent was out of date, and the hand-over would find it behind.

**Fix.** After a restart, a successor is left out only once its parent has been up to date on that node.

**Test.** That seed, which is one of those that `make test` runs.
