# In a pause, a task listener's expression missed the variables of earlier events

**Closed.** An instance now [takes one input at a time](../2027-01-08-one-input-at-a-time.md). The code and the tests that this entry names are gone, and their cases are in `internal/process/testdata/order`.

**How it showed.** Random models were compared with copies that were paused or suspended. A user task whose listener takes its job type from a variable had an incident or the wrong job in one of the two.
Seed 9304957 of `FuzzAPauseChangesNoOutcomeOfARandomModel` is an example.

**Cause.** In three places, a listener's expression was evaluated at once, although variables that came before it were postponed: at a boundary event that ends a single task,
at a signal that a busy shard delivers to an instance that is not behind, and at a request to change a task in an instance that is behind but not suspended.

**Fix.** The boundary event and the signal now wait for their turn if they end a task with a `canceling` listener whose job type or retries are an expression (`waitsForTurn` and `react` in `internal/process`).
A change is journalled and acknowledged at once, and its first listener waits in the backlog if it has an expression, as later listeners already did (`proposeChange`).
Nothing more is refused, and the backlog's usual bound applies beside an endless loop.

**Still open.** A `canceling` listener other than the first is evaluated at once when the one before it completes, even if the instance is behind.
Letting it wait in the backlog was built, gave the right job type, and was undone. A cancellation of the instance meanwhile drops the backlog, so the listener never got its job and the instance did not end
(`TestACancellationBetweenCancelingListenersWaitsOnlyForTheSecond`). A fix needs a backlog that outlasts the termination of its instance, or a cancellation that starts such listeners. Neither has been tried.

**Test.** In `internal/process/interruption_test.go`, these fail without the fixes: `TestACancelingListenerSeesTheVariablesOfItsBoundaryEvent`, `TestACancelingListenerSeesTheVariablesOfASignalOnABusyShard`,
`TestAFirstTaskListenerDoesNotOvertakeTheVariablesOfItsTypeInAPausedInstance` and `TestAChangeOfATaskWaitsForItsTurnBeforeItsFirstListener`. So does the seed above.
`TestASecondCancelingListenerDoesNotOvertakeTheVariablesOfItsType` is expected to fail.

**Cost.** In an instance that is behind or on a busy shard, such a task is cancelled later, after `INTERRUPTION_POSTPONED`. It refuses requests meanwhile.
The job of a first listener with an expression is created later, after `RESULT_RESUMED`. The event that proposes the change then has the backlog as its destination, which older builds do not fold.

**Review.** A review saw the test of the boundary event fail without its fix, and found no fault. It ended such a task by a message, a signal, a timer and a condition, also while a `creating` listener ran and as a multi-instance activity. No pause changed the number of jobs or led to an incident, and each instance completed.
For the other two fixes, the author's comparisons with paused copies of about 3,200 further random models held. Another reviewer found no fault, and saw the three tests of the signal and the first listener, and the seed, fail without those fixes.
The two checks that were expected to fail are now required, with the same values. The reviewer ran 1,500 random sequences of changes, denials, signals, incidents, suspensions and repairs on two models with such listeners.
They reached about 800 postponed first listeners and 500 postponed signals. No change was left without a job, an incident or a place in the backlog, and no replay or restored snapshot differed.
2,500 new seeds each of random models and random repairs held. So did the models with user tasks among 12,000 new seeds of the comparison with a paused copy, but for 77003384. That one differs in the event subprocesses
of an ad-hoc subprocess with a completion condition, and fails without these fixes too. `TestAChangeOfATaskBehindALongPathOutlastsARestart` in `internal/shard` was added. The postponed signal was not tried through a shard.
