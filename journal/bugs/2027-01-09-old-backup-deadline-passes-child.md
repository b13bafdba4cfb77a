# After the restore of an old backup, a deadline passes its child's timer

**Found by.** The independent check of upgrades at 4b37015e.

**How it showed.** In a restored backup of 41c8fb7b, 2,989 of 3,000 overdue deadlines fired before their children's earlier timers.

**Cause.** A sweep lists the old timers by family, and no timer waited for it.

**Fix.** Until the sweep has ended, a parent's timer first lists those of up to 64 members below it.

**Test.** `TestTheTimersOfAnOldFamilyFireInOrderBeforeTheyAreListed` in `internal/shard/patience_test.go`.

**Cost.** Until then, the timers of siblings and of wide families are ordered only as in that release.
