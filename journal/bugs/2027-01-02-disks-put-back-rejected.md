# True disks that were put back after a reboot on empty folders were rejected for good

**How it showed.** Two machines rebooted without their volumes. The shards waited, rightly, but went on waiting when the volumes were back.

**Cause.** The mark that was created beside the empty log had never heard of the true one, and so took it for an older copy. That verdict was written to the true disk.

**Fix.** A mark that is created beside a log without entries counts an unknown log as displaced. A log that turns up later is an older copy only for the groups that have promised something since. For the others it is like any disk after a reboot.
A displaced log that the mark does know is as verified as it was before.

**Test.** `TestDisksThatArePutBackAfterARebootAreAccepted` in `internal/testing/sim/witness_test.go` fails without the fix. The reproduction now serves again with nothing lost.

**Cost.** None, but both disks must be back: one that has rebooted is [no witness](2027-01-02-two-bad-disks-forget.md) for one that is still empty.

**Review.** An independent review reran the reproduction, and ran the test with 30 timings. Nothing broke.
Another independent review tried [rows of wrong folders](2027-01-02-true-disk-after-older-copy.md) before the true disks came back.
