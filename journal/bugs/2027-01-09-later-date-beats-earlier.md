# Behind a late timer, a later deadline fired before an earlier one

**Found by** the independent check of the core at 7f921593. `41c8fb7b` has it too.

**How it showed.** A timer fired late, after a suspension or an outage, and led to a task with two interrupting dates. One lay before that timer's due time and one after it. The later one won in 8 of 8 instances, although the earlier one wins when nothing is late.

**Cause.** So that a loop over a past date cannot keep other timers waiting, a timer that was due no later than its cause went behind all others.

**Fix.** A chain of overdue timers counts how often it has failed to move on in time, and lets the others pass only at every ninth time (`internal/shard/timers/timer.go`). No rule can tell a loop that will end from one that will not, so a chain of that length can still be passed.

**Test.** The case "dates on both sides of their cause" of `TestAnInstancesOverdueTimersFireInTheOrderOfTheirDueTimes` fails without the fix.

**Cost.** An overdue timer's row has one more byte, which its firing reads.
