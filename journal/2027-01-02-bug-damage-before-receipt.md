# Damage to the last 20 ms of two logs passes for a loss of power

**How it showed.** C was down. A and B acknowledged a start, lost power at once, and both came back with that start's batch damaged. The shard went on, and answered 404.

**Cause.** A log's [receipt](2027-01-02-bug-two-damaged-ends.md) is synced 20 ms after a batch. Until that fsync has ended, a loss of power can leave the receipt before it, and then the damaged batch looks torn.
The same holds for an end that vanishes without a trace together with its receipt, which is as good as an [older copy](2027-01-02-bug-two-older-copies.md). A node that sets `--trust-disks` only after the reboot notices all of this but an end that has vanished within those 20 ms.

**Still open.** A batch that is damaged before anything later has reached the disk is, byte for byte, one that was torn before it was acknowledged. So either each acknowledgement waits for a second fsync, or a shard waits for an operator whenever two of its replicas
lose power in the middle of a write. The contract rules out the second. The first is built, and `--trust-disks` turns it on. It raised the median time to write a batch of 4 kB from 0.51 to 0.80 ms on a solid-state disk, and adds a whole fsync to every commit on any disk.
The contract ranks safety above speed, so leaving it off is a choice and no necessity: the loss needs two machines to lose power within 20 ms of a write, and both disks to damage just what they have synced in that time.

**Test.** `TestTwoLogsThatAreDamagedJustAfterAWriteLoseNothing` in `internal/testing/sim/known_losses_test.go` is expected to fail.

**Cost.** None.
