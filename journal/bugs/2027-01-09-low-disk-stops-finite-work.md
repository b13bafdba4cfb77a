# A low disk stopped work that would soon have ended

**Found by** an independent review of [loop-uses-up-disk](2027-01-02-loop-uses-up-disk.md).

**How it showed.** On a low disk, a sequential multi-instance activity of 3,000 items was accepted and then got the incident `DISK_NEARLY_FULL`, while further starts were still accepted.

**Cause.** The guard goes by how fast a journal grows, which says nothing of how much is to come.

**Fix.** While starts are accepted, an instance whose model has a multi-instance activity may write 4 MiB before it is stopped. One start may store as much, so stopping it earlier saves nothing.
The allowance begins anew only once the instance's bucket has run empty. Loops in other models are stopped as early as before.

**What cannot be mended.** Two promises conflict on a finite disk. P7 lets running instances go on, and P10 lets none stop a shard or get other processes' starts refused. A loop whose exit depends on a job's result
writes the same journal whether it ends at its next turn or never. A rule that stops the endless one before the disk is full therefore stops the other at the same step. The number of items that are left
does not help either, because each may bring 4 MiB, and any number of accepted instances may be at such an activity together. So every rule has a threshold at which finite work stops. It loses nothing, and goes on when its incident is resolved.

**Test.** `TestALowDiskLetsALongMultiInstanceActivityEnd` in `internal/shard/disk_guard_test.go` was expected to fail, and now passes unchanged. The test after it bounds a loop around such an activity.
`TestANearlyFullDiskLetsALongMultiInstanceActivityEnd` is expected to fail.

**Cost.** Each runaway instance of such a model writes up to 4 MiB more. If 128 begin together on one node, they use up the margin of 512 MiB, and starts are refused until there is room. A bucket's row can have a third number.
