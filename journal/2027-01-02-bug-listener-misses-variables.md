# In a pause, a task listener's expression missed the variables of earlier events

**How it showed.** Random models were compared with copies that were paused or suspended. A user task whose `canceling` listener takes its job type from a variable had an incident in one and a job in the other.

**Cause.** A boundary event that ends a single element ends it at once, and only its variables are postponed. So the listener's expression was evaluated before those, and the variables of earlier results, were written.

**Fix.** Such an event now waits for its turn if the task has a `canceling` listener whose job type or retries are an expression, as it does for an element with a conditional event (`waitsForTurn` in `internal/process/interruption.go`).

**Still open.** A busy shard lets a signal start an event subprocess in an instance that is not behind, and postpones only its variables. A `canceling` listener of a task that it ends does not see them.
And a request to change a task has its first listener evaluated at once in an instance that is paused, where a suspended one refuses it. No fix was tried for these two.

**Test.** In `internal/process/interruption_test.go`, `TestACancelingListenerSeesTheVariablesOfItsBoundaryEvent` fails without the fix. `TestACancelingListenerSeesTheVariablesOfAnEventSubprocessOnABusyShard` is expected to fail.

**Cost.** In an instance that is behind, such a task is cancelled later, after `INTERRUPTION_POSTPONED`. It refuses requests meanwhile.

**Review.** A review saw the test fail without the fix, and found no fault. It ended such a task by a message, a signal, a timer and a condition, also while a `creating` listener ran and as a multi-instance activity. No pause changed the number of jobs or led to an incident, and each instance completed.
