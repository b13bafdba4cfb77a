# Jobs stopped reaching workers after a zone was lost

**How it showed.** With four nodes in a row dead or stopped, a worker on the next node got only the jobs of its own node's shard, for five minutes.

**Cause.** Demand was gossiped only to the nodes 1, 2, 4, 16, … places earlier on the ring, whether they were alive or not.

**Fix.** A node also gossips to the nodes before it, as far as the first that answers, so the living nodes always form a ring. For each silent node it tries three more, so a long row is crossed in a few renewals.

**Test.** `TestAWorkerGetsEveryJobAlthoughItsNeighboursAreDead` in `internal/testing/sim/demand_test.go` gets 10 of 60 jobs without the fix. Both reproductions now get every job.

**Cost.** The node after a row of dead ones sends demand to each of them until they are marked as gone. Finding the way round them takes a few seconds.

**Review.** An independent review ran both reproductions again, and the test for 30 seeds. All held, and the test failed with the old neighbours.
