# In a paused instance, a later result could overtake a conditional event

**Closed.** An instance now [takes one input at a time](../2027-01-08-one-input-at-a-time.md). The code and the tests that this entry names are gone, and their cases are in `internal/process/testdata/order`.

**How it showed.** A suspended instance got a result that made the condition on another task's boundary true, and then that task's own result. The event never happened. Without the suspension it interrupts the task. The comparison of random instances with paused copies found this.

**Cause.** A step in a suspended instance, or one without budget, left all checks of conditions to a later step. The task's result closed the condition's wait before that.

**Fix.** A step checks the conditions that its own input has affected before it pauses. A step without budget checks two simple ones.
A paused instance with conditional events also runs its next step before it takes a message, a signal, or the result of a job or a user task.
Before the result of a task whose interrupting condition its work may still meet, it runs up to ten more.
In an instance that is behind, a message, a signal, a timer or an error that would end an element with a conditional event [waits for its turn](2027-01-02-interruption-cuts-off-paths.md), and lapses if the condition comes first.
While a result is postponed, its element's non-interrupting conditions go on waiting. So do all those of a call activity, because nobody has been told that the child's result counts.
A suspended instance resumes a copy of itself for ten steps, and refuses a task's completion with 409 if the task ends in that preview. If the preview cannot tell, it refuses only that of a user task.
It also refuses a change of a user task whose listeners' job types are expressions. A task listener's result is postponed if the next listener has an expression.

**Still open.** In an instance that is not suspended, the completion of a job or a user task still wins against an interrupting condition if the variable is written more than ten steps later, or behind a decision, or if the log entry has no budget for those steps. Its sender is answered when it arrives, so it cannot lapse without being lost.
It could only be refused until the earlier paths have run. If they are a loop that spins until this very task has ended, it would be refused for ever, and such a loop cannot be told from one that is about to trigger the condition.
For paths without a loop that proof does not hold, so a hold was built: the shard put the result off, and its sender repeated it, until the instance had caught up. That was undone.
A result that is not in the journal has no place in the order, so whatever came meanwhile went first. The task's own timer fired, although the result had come before the deadline and the condition stayed false,
and the worker got 404 (`TestAResultBehindALongPathBeatsItsTasksTimer` in `internal/shard/interruption_test.go`). A message or another worker's result could do the same, and a job must accept the first result to arrive (P1).
Journalling the result would keep its place, but it could then no longer be refused, because a refusal says that nothing was stored.

In a suspended instance, a job's result wins if the preview cannot tell: the path needs a decision or more than ten steps, the instance has over 1,000 active elements and waits, or its postponed results exceed 4 MiB.
Refusing there was tried and undone, because a job must accept the first result to arrive (P1). In each case the journal is that of an instance in which the earlier paths were slower.

**Test.** `TestAPauseDoesNotLetAResultOvertakeACondition` in `internal/process/interruption_test.go` fails without the fix, and so do `TestAResultDoesNotOvertakeAConditionThatAnEarlierPathMakesTrue`,
`TestAnEventDoesNotOvertakeAConditionThatAnEarlierPathMakesTrue` and `TestATaskListenerDoesNotOvertakeTheVariablesOfItsType`. So do
`TestASuspendedInstanceTakesAResultThatNoConditionWillPrecede`, `TestAPostponedResultDoesNotOvertakeANonInterruptingCondition`, `TestOnlyAnEarlierPathInterruptsACallWhoseResultIsPostponed`
and `TestASecondTaskListenerDoesNotOvertakeTheVariablesOfItsType`. `TestAResultDoesNotOvertakeAConditionThatAFewStepsMakeTrue` in `internal/shard` fails without the ten steps.
`TestAResultDoesNotOvertakeAConditionThatALongLoopMakesTrue` is expected to fail.

**Cost.** A step without budget may evaluate two conditions. A result for a paused instance with conditional events pays for one more step, and for up to eleven if its task has such a condition.
A preview costs a copy of the instance and up to ten steps. If an operator then changes the instance so that the task stays, the refused job is handed out again.
A call activity can be terminated after its `CHILD_COMPLETED`.

**Review.** An independent review added the step before a result, because late timers and signals now leave instances paused for a moment. `TestAResultDoesNotOvertakeAConditionThatTheNextStepMakesTrue` in `internal/shard/interruption_test.go` fails without it.
A third added the waiting and the refusals. With three times as many conditional events as usual, 7,000 new seeds each of `FuzzRandomModels` and `FuzzRandomRepairs` held.
Of 60,000 comparisons with paused copies, five differed: two in the order of local variables, one in a second listener's job type, one in an ad-hoc subprocess as [described](2027-01-02-interruption-cuts-off-paths.md), and one in a model that fills its instance.
A fourth saw the third's tests fail without the fixes, and found that the refusal broke P1. A job's first result was refused whenever the model wrote a variable of the condition, even if the condition stayed false,
so the worker dropped its result and the work was done twice. The fourth added the preview, and the rules for non-interrupting conditions, calls and later listeners.
With half of all events conditional, 3,000 new seeds of `FuzzRandomRepairs` held, and 15,000 comparisons with paused copies differed only once, in that ad-hoc subprocess.
Two of 3,000 seeds of `FuzzRandomModels` failed a check that did not yet allow a write to come too late for a wait that an interruption will end.
A fifth saw the fourth's four tests fail without those rules, and ran 15,000 random sequences of results, writes, suspensions, terminations and migrations on models with calls, task listeners and conditions.
They reached about 2,800 previews and 800 postponed listeners. The harness found no step that differed after a restore, and no instance was left with a backlog. The preview reads only the instance and the entry's time, and its work is metered.
A sixth read the ten steps before a result, and found nothing. They are steps that were due anyway, the entry's meter bounds them, and the result is taken in the same entry, so no later timer can pass it. A throttled instance takes none.
Of 55,000 later comparisons with paused copies, six differed: four only in the order of local variables (seeds 9312380, 9313914, 9331353 and 9336440), one in that ad-hoc subprocess, and one in the first task listener, which is [another bug](2027-01-02-listener-misses-variables.md).
