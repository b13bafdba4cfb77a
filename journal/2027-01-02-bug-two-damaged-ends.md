# Two logs whose ends were both damaged in a reboot forgot what only they had

**How it showed.** C was down. A and B acknowledged a start, and both rebooted with their logs damaged from that start on. The shard went on, and answered 404. P8 has two bad disks make a shard wait.

**Cause.** A damaged end looks like a write that a loss of power tore, after which a cluster must go on by itself. Only `--trust-disks` kept the [receipt](2027-01-02-bug-trusted-log-damaged-end.md) that tells them apart, because each batch waited for its fsync.

**Fix.** Every log keeps a receipt, which says where its last durable batch ends. It is written before anybody is told of the batch, and synced by another loop 20 ms later, and when the node stops. A log that falls short of its receipt
has lost data, and its replicas recover as after a wipe. A torn batch never has a receipt, so a loss of power causes no wait. A log with the remains of a batch and no valid receipt counts as damaged too.

Two copies of a batch's trailer would not do, because a disk may store both and not what lies between them. Nor would an empty batch after the last: one bad sector, or a file that is cut short, takes both.

**Test.** `TestTwoLogsWithDamagedEndsMakeTheShardWait` in `internal/testing/sim/damaged_ends_test.go` answers 404 at every seed if the receipt is not synced. `internal/raft/wal/receipt_test.go` removes the end of a log in four ways,
and counts one fsync for each batch. `TestLogFollowsModelThroughFaults` shows that no loss of power passes for damage.

**Cost.** Each batch takes one more write of 32 bytes to the page cache, and a busy node makes up to 50 more fsyncs a second, for which nothing waits. The median time to write a batch of 4 kB was 0.51 ms with those fsyncs and without them.
A damaged end now counts as a lost disk after a reboot too. So if another replica has rebooted with it, the shard [waits](2027-01-02-bug-two-bad-disks-forget.md) where it used to go on. A [short window](2027-01-02-bug-damage-before-receipt.md) remains.
