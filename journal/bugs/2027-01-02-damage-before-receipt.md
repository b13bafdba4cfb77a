# Damage to the last 20 ms of two logs passed for a loss of power

**How it showed.** C was down. A and B acknowledged a start, lost power at once, and both came back with that start's batch damaged. The shard went on, and answered 404.

**Cause.** A log's [receipt](2027-01-02-two-damaged-ends.md) was synced 20 ms after a batch. A loss of power in between left the receipt before it, and the damaged batch then looked torn.
And a log whose receipt was gone counted as damaged only if the remains of a batch were left.

**Fix.** Each batch waits for its receipt's fsync, as it did under `--trust-disks` alone. A log without a valid receipt counts as lost, unless its mark vouches for it. These two rules replace the late sync, the search for remains, and the state of a log that was merely in doubt.

One fsync cannot do. A batch that is damaged before anything later has reached the disk is, byte for byte, one that was torn before it was acknowledged. So either an acknowledgement waits for a later write,
or a shard needs an operator whenever two replicas lose power in the middle of one. The contract puts speed last.

**Test.** `TestTwoLogsWithDamagedEndsMakeTheShardWait` in `internal/testing/sim/damaged_ends_test.go` now cuts the power straight after the acknowledgement, and fails without the fix. So does `TestAReceiptIsDurableAsSoonAsItsBatchIs` in
`internal/raft/wal/commit_record_test.go`, which also removes the receipt. `TestALossOfPowerDoesNotLookLikeARollback` cuts the power at each step of 120 batches, including those that open and delete segments.

**Cost.** Every commit takes one more fsync, and a slow disk counts as twice as slow. That exposed [a weakness of the router](2027-01-02-flapping-link-discards-replies.md), which is mended. The median time to write a batch of 4 kB rose from 0.51 to 0.80 ms on a solid-state disk. A receipt that is damaged while its machine is off
counts as a bad disk, so a cluster of one then waits for `millrace recover`. The receipt's format changes.

**Review.** An independent review looked for a sound disk that now counts as lost, and found none. `TestNoChainOfFullDisksAndLossesOfPowerLooksLikeDamage` is new, and also interrupts the opening of the log.
120 new seeds of blackouts, kills and full disks held on one node and on three. So did real nodes, with reboots of all three and in the episodes with two bad disks. Real nodes lost only their marks, and not their page cache.
