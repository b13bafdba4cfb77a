# A deadline cancels the earlier occurrences of its child's cycle

**Found by.** The independent check of the core at 4b37015e.

**How it showed.** After an outage, a child sent one of five reminders that were due before its call's deadline. After a batch resumption, a parent's reminder took its deadline past the child's timer.

**Cause.** A timer that is set or resumed late joins the end of its queue. Only the timers of one instance were put back in order.

**Fix.** A family lists those too, and any member's turn fires the earliest first.

**Test.** `TestTheOverdueTimersOfAFamilyFireInOrder` in `internal/shard/preemption_test.go`.

**Cost.** One more row for each overdue timer of a family with calls.
