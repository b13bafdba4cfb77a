# After the restore of an old backup, a deadline passes its child's timer

**Found by.** The independent check of upgrades at 4b37015e.

**How it showed.** In a restored backup of 41c8fb7b, 2,989 of 3,000 overdue deadlines fired before their children's earlier timers.

**Cause.** A sweep lists the old timers by family, and no timer waited for it.

**First fix.** Until the sweep had ended, a parent's timer first listed those of up to 64 members below it. That left out siblings and wide families: with 100 children, the deadline still cancelled all of them.

**Fix.** The upgrade of an old family lists the timers of all its members, and a timer stays due until that has ended. Each try gives the upgrade a turn. The sweep and the limit of 64 are gone.
A family whose first instance has been erased or set aside used to begin its upgrade again at every input. It now keeps the mark on the highest member that is left.

**Tests.** `TestTheTimersOfAnOldFamilyFireInOrderBeforeTheyAreListed` in `internal/shard/preemption_test.go`, and those of old families in `internal/shard/hidden_timer_test.go`.

**Cost.** An old family's first timer takes one more batch, unless the sweep of upgrades or an input has come first.
