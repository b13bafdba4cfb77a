# A worker whose polls never waited got only its own node's jobs

**How it showed.** It was found by reading `cluster/dispatch`, and `55b86ba7` has the same code. In the simulation, a worker that polled one of three nodes once a second, with room for four times what came, got 162 of 480 jobs.

**Cause.** A node told the others of its workers only when a poll had to wait, and its own shard had a job for every poll.

**Fix.** A poll that gets fewer jobs than it asked for counts as demand too.

**Test.** `TestAWorkerWithRoomToSpareGetsTheJobsOfOtherNodes` in `internal/testing/sim/job_hints_test.go`.

**Cost.** None.
