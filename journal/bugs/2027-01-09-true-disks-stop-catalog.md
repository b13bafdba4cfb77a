# Two true disks that were put back at once stopped the catalog

**Found by** an independent check of disk recovery at 3db62d0f. It came with [testaments](2027-01-09-lost-disk-beside-reboot.md), and 41c8fb7b does not have it.

**How it shows.** A loses its data folder, B reboots on an older copy, and the shards wait. The operator puts both true disks back at once. The shards go on, and the catalog then waits for `millrace recover`. Nothing is lost.

**Cause.** The catalog was idle, so B's copy held all of it, and it went on in a new term. For it, the true disks are two older copies.

**Still open.** The mark would have to keep the terms and votes of a group that has logged only empty entries, and give them to the disk that is put back. That was not tried. Undoing testaments would make every such loss of a folder wait.
Putting the disks back one at a time works, as the manual says.

**Test.** `TestBothTrueDisksCanBePutBackAtOnce` in `internal/testing/sim` is expected to fail.

**Later,** [testaments were removed](2027-01-09-stale-testament-on-former-machine.md). That ended this bug, and its test now passes.
