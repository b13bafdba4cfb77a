# A candidate asked for votes with a log that it could still lose

**How it showed.** It was found by reading, in the review of [another fix](2027-01-02-leader-without-durable-term.md). A script shows the request, but no run has shown a loss.

**Cause.** The pre-votes of the two others make a replica a candidate even while its last entries are on their way to its disk, and Raft sends its requests at once.
After a crash it would have forgotten both those entries and the term. If a slow peer's answers to a pre-vote and to the request arrived only then, it could lead in that term without entries that were committed.

**Fix.** A request for a vote leaves only once the log that it describes is durable (`requestVote` in `internal/raft/replica/election.go`).
Holding back every request until the candidate's own vote is durable was tried too. It split many more votes on slow disks.

**Test.** `TestACandidateAsksForVotesOnlyOnceItsLogIsDurable` in `internal/testing/sim/slow_leader_test.go` fails without the fix.

**Cost.** Such an election waits for the candidate's sync and then for the voter's, where the two overlapped before. Other elections are unchanged.

**Review.** Somebody who did not write the fix has attacked it, and it held. Its test fails on the code from before it. The scripts and the run on real nodes are in [the review of the fix that came with it](2027-01-02-slow-disk-no-leader.md). The rest is by reading.

- A request that is held leaves with the next sync, unless the replica has stopped. If that sync never ends, the candidate could not have won, and the others have not heard of its term.
- A request that leaves after its candidacy has ended is only a late message, which Raft tolerates.
- An ordinary transfer of the lead is not delayed, because its target has confirmed the whole log.

A further reviewer saw the test fail without the fix, and read it. A request that was held back leaves only once its term is durable too, so it is no worse than one that the network delays.
In 80 simulated runs a slow candidate, or all nodes, lost power up to 2.25 s after it had campaigned. No start was lost. Those runs were not aimed at a log whose end was still on its way.
