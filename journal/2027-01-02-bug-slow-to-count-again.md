# The second replica to need a snapshot does not count within 10 s

**How it showed.** Two replicas of a shard have missed more log than the leader keeps. One goes on with its log alone. If that one fails, the shard waits until the other's snapshot has arrived. A node can also take over 10 s to become ready after a flood of costly steps, and once a shard had no leader in a flood.

**Cause.** Only one replica at a time may skip the log that it lacks, or else one disk would hold the only copy of those writes. After a flood, a replica has to run the steps whose rows its leader no longer keeps. The cause of the missing leader is not known.

**Still open.** No change was made. Letting both replicas skip would trade this wait for a risk of losing acknowledged writes.

**Test.** `TestTheSecondReplicaToNeedASnapshotCountsInTime` in `internal/testing/sim/log_only_test.go` is expected to fail. The two cases of floods have no test.

**Cost.** None.
