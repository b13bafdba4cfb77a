# A replica led before its own vote was durable, and a blackout then stopped its shard

**How it showed.** In seed 7100600 of `TestDecisions`, a node with a slow disk won an election just before all machines lost power. No disk was bad, and yet the node said that it had lost its data, and the shard waited for an operator.

**Cause.** Raft counts a candidate's own vote only once it is durable, but the votes of the two others are a majority without it. A new leader counts its whole log as stored. So it told its followers that
[all replicas had had entries](2027-01-02-machine-restored-with-mark.md) which its own disk lacked, and after the reboot it passed for an older copy.
Such a leader could also forget its term in a crash, and lead in it a second time with other entries. That follows from the code, and no run has shown it.

**Fix.** A candidate holds back the votes of its peers until its own is durable (`internal/raft/replica/election.go`). By then the rest of its log is durable too.

**Test.** `TestACandidateLeadsOnlyOnceItsOwnVoteIsDurable` in `internal/testing/sim/slow_leader_test.go` fails without the fix. The seed passes with it.

**Cost.** An election waits for the candidate's own sync even if both peers are quicker, as it always did with one of them down. If the candidate's disk has stalled, the shard has no leader until another replica campaigns.

**Review.** Somebody who did not write the fix has attacked it, by reading the code unless a test is named. The fix held, but left a gap beside it.

- `HardState` shows only batches that are durable. A candidate's term and vote are one change, batches are stored whole and in order, and a candidate appends nothing. So a durable term means a durable vote and log.
- Each message is decoded into memory of its own, so the vote that is held back is no reused buffer.
- A group has at most three voters, and its members never change. One vote that is held back is therefore enough, and an only replica receives none.
- A transfer of the lead takes the same path, and is what the fix's test uses. Raft ignores a vote that has outlived its term or its candidacy. A candidate whose disk stalls does not keep the others from electing one of themselves.
- Two replicas never elected a leader if one had a very slow disk. That was so before the fix too, and [is mended](2027-01-02-slow-disk-no-leader.md).
- The gap: a candidate could still [ask for votes with a log that was not durable](2027-01-02-vote-for-a-lost-log.md). That is mended too.

A further reviewer saw the test fail without the fix, on the code from before those two mends. In 80 simulated runs the slow candidate, or all nodes, lost power up to 2.25 s after it had campaigned. No start was lost, and no operator was needed.
With one slow or stalled disk of three, a shard had no leader for at most 1.4 s after a transfer, a pause or a restart of all, and for 2.4 s without the fix.
