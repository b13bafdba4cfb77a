# After an outage or a suspension, a later timer beat and cancelled earlier ones

**How it showed.** Five of six reminders that were due before a deadline never fired. After a suspension, an event-based gateway took the branch of the later timer.

**Cause.** A timer that is overdue when it is set or resumed joins the end of its process's queue. That is right between instances, but it also reordered the timers of one.

**Fix.** Such a timer also has a row in its instance's annex, ordered by due time. When any timer's turn comes, the instance's earlier ones fire first. An instance gives way to the others after 16 occurrences. A past date that is set by a timer no earlier than itself counts from when it was set, or a loop over one date would hold off a deadline for ever.

**Test.** `TestAnInstancesOverdueTimersFireInTheOrderOfTheirDueTimes` and `TestAWideInstancesTimersFireInOrderAfterASuspension` in `internal/shard/timer_test.go` fail without the fix. All three reproductions hold.

**Cost.** One more row for each overdue timer, and a new field in the shard's meta row. While any are queued, a firing looks into its instance's annex if the instance has other timers. A deadline waits until the occurrences before it have fired.

**Review.** An independent review read the fix for ways to leave a row of the annex behind, by suspension, a move or a cycle, and found none. The three reproductions held, and the test failed when the annex was ignored.
