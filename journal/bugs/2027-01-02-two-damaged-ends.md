# Two logs whose ends were both damaged in a reboot forgot what only they had

**How it showed.** C was down. A and B acknowledged a start, and both rebooted with their logs damaged from that start on. The shard went on, and answered 404. P8 has two bad disks make a shard wait.

**Cause.** A damaged end looks like a write that a loss of power tore, after which a cluster must go on by itself. Only `--trust-disks` kept the [receipt](2027-01-02-trusted-log-damaged-end.md) that tells them apart, because each batch waited for its fsync.

**Fix.** Every log keeps a receipt, which says where its last durable batch ends. It is written and synced before anybody is told of the batch. A log that falls short of its receipt
has lost data, and its replicas recover as after a wipe. A torn batch never has a receipt, so a loss of power causes no wait. A log without a valid receipt counts as damaged too.

Two copies of a batch's trailer would not do, because a disk may store both and not what lies between them. Nor would an empty batch after the last: one bad sector, or a file that is cut short, takes both.

**Test.** `TestTwoLogsWithDamagedEndsMakeTheShardWait` in `internal/testing/sim/damaged_ends_test.go` answers 404 at every seed if the receipt is not synced. `internal/raft/wal/commit_record_test.go` removes the end of a log in five ways.
`TestLogFollowsModelThroughFaults` shows that no loss of power passes for damage.

**Cost.** Each batch takes [a second fsync](2027-01-02-damage-before-receipt.md). A damaged end now counts as a lost disk after a reboot too. So if another replica has rebooted with it, the shard [waits](2027-01-02-two-bad-disks-forget.md) where it used to go on.
A receipt that named each group's last entry could spare that wait when another replica has the entry. This was begun and dropped: such a receipt outgrows a sector, and it changes the rules of testimony only to gain availability.

**Review.** An independent review cut the power at each step of a write, and of all nodes again and again under load, with small segments and full disks. No run needed an operator. Nor did one replica of three whose receipt was missing, empty, too long or garbled.
The receipt was at first synced 20 ms late, and an end could vanish unnoticed together with its receipt. Both are [mended](2027-01-02-damage-before-receipt.md).
On real nodes, `millrace verify --schedule aimed` held for nine minutes.
