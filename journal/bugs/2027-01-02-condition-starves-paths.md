# A conditional event that triggered itself starved the rest of its instance

**How it showed.** A non-interrupting conditional boundary event had an output mapping that changed its own variable. No other path of the instance entered another element, not even that of a timer which had fired,
and a younger condition that would have ended the task was never checked.

**Cause.** Checks run before the next element is entered, and the oldest wait goes first. Such an event is always due again.

**Fix.** The instance counts the checks that change a watched variable. After 1,000 of them in a row, and one more for each waiting condition, the due checks take turns, and every 32nd gives way to an element.
The count passes from step to step with the deferred checks (`internal/process/conditional.go`).

**Test.** `TestAConditionThatTriggersItselfStarvesNothingElse` in `internal/process/interruption_test.go` fails without the fix.

**Cost.** A chain that would have ended after more than 1,000 turns now has other elements run in between. If each turn takes a whole step, they wait for 1,000 steps first. Snapshots have one more number for each condition.

**Review.** An independent review saw the test fail without the fix, and ran events that trigger themselves or each other, alone and beside a loop of flows, through suspensions.
A copy that was restored before each step took the same steps with the same work, and a replay of the journal gave the same snapshot. An event with an outgoing flow starts paths about 30 times as fast as they run, so they queue up until the instance is full.
