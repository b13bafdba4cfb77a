# A restarted replica did not count within 10 s, as the second to need a snapshot or after a flood

**How it showed.** (1) C went on with its log alone while B was away, and then failed. The shard waited until B's snapshot had arrived. (2) A node that had missed 200 s of costly steps was not ready three minutes after its restart.
It did vote, and timers were on time when either other node was killed. (3) Once, a shard had no leader in a flood.

**Cause.** (1) Only one replica at a time may skip the log that it lacks, and the leader had released the entries that B lacked. (2) The leader keeps 8 MiB of write sets for an absent replica, which had to run all the steps before those.

**Fix.** (1) No replica releases an entry until another that is not log-only has stored it. B has the log up to where C skipped, because that was committed without C. So B needs no snapshot, and still only one replica ever skips.
(2) When the dropped write sets took longer to compute than a snapshot would take to send, the leader drops their entries too. The replica then gets a snapshot, and the remaining write sets.

**Still open.** A leader has write sets, and knows their cost, only for its own term. So a replica still runs the steps that it has missed under earlier leaders. Two such replicas would make timers late if the third failed.
(3) did not recur in fourteen floods on real nodes with the same seed, seven of them with five nodes on one core. Its cause is not known, and it has no test.

**Test.** `TestTheSecondReplicaToNeedASnapshotCountsInTime` and `TestALogIsKeptBesideALogOnlyReplicaThroughARestart` in `internal/testing/sim/log_only_test.go`, and `TestANodeThatWasAwayDuringALongFloodIsSoonReady`
in `load_test.go` beside it, fail without the fixes. `TestANodeThatWasAwayDuringALongFloodIsSoonReadyUnderNewLeaders` is expected to fail.

**Cost.** While one replica is log-only and another is away, the leader's log grows, as the log-only replica's always did, and B counts only once it has received all of it. The leader gives those entries up if its disk is nearly full
or its log is damaged, or once the shard has stood still while the node logged another 4 GiB. B then waits for a snapshot as before.

**Review.** An independent review killed and rebooted one node, each in turn, and all at once, just as B returned beside a log-only replica. No run needed an operator or lost a start. The second fix was only read.

**The rest of (2), 2027-01-09.** The audit of 41c8fb7b named a fix that was left to try. A follower that is catching up now measures its own pace. If after 2 s the entries at hand would take four times as long as a snapshot, it fetches one as well, and uses whichever gets there first.
`TestANodeThatWasAwayDuringALongFloodIsSoonReadyUnderNewLeaders` fails without that. A first version still failed it, because the snapshot waited behind 4 MiB of entries on the apply loop. So such a follower hands over only about half a second of work at a time.
The cost is a snapshot that may turn out needless, at most once in 10 s for each replica.
