# A replica led before its own vote was durable, and a blackout then stopped its shard

**How it showed.** In seed 7100600 of `TestDecisions`, a node with a slow disk won an election just before all machines lost power. No disk was bad, and yet the node said that it had lost its data, and the shard waited for an operator.

**Cause.** Raft counts a candidate's own vote only once it is durable, but the votes of the two others are a majority without it. A new leader counts its whole log as stored. So it told its followers that
[all replicas had had entries](2027-01-02-bug-machine-restored-with-mark.md) which its own disk lacked, and after the reboot it passed for an older copy.
Such a leader could also forget its term in a crash, and lead in it a second time with other entries. That follows from the code, and no run has shown it.

**Fix.** A candidate holds back the votes of its peers until its own is durable (`internal/raft/replica/election.go`). By then the rest of its log is durable too.

**Test.** `TestACandidateLeadsOnlyOnceItsOwnVoteIsDurable` in `internal/testing/sim/slow_leader_test.go` fails without the fix. The seed passes with it.

**Cost.** An election waits for the candidate's own sync even if both peers are quicker, as it always did with one of them down. If the candidate's disk has stalled, the shard has no leader until another replica campaigns.

**Review.** Nobody else has yet attacked the fix.
