# In a paused instance, a later result could overtake a conditional event

**How it showed.** A suspended instance got a result that made the condition on another task's boundary true, and then that task's own result. The event never happened. Without the suspension it interrupts the task. The comparison of random instances with paused copies found this.

**Cause.** A step in a suspended instance, or one without budget, left all checks of conditions to a later step. The task's result closed the condition's wait before that.

**Fix.** A step checks the conditions that its own input has affected before it pauses. A step without budget checks two simple ones.
A paused instance with conditional events also runs its next step before it takes a message, a signal, or the result of a job or a user task.

**Still open.** If the instance is suspended, or the variable is written more than a step later, the later result still wins. A result is matched to its wait when it arrives, because its sender is answered then,
and the engine cannot know without running the earlier paths that they would have ended that wait. The journal is that of an instance in which those paths were slower. Likewise, the job type of a task listener is evaluated when the task's change is requested, before postponed results are written.

**Test.** `TestAPauseDoesNotLetAResultOvertakeACondition` in `internal/process/interruption_test.go` fails without the fix. `TestAResultDoesNotOvertakeAConditionThatAnEarlierPathMakesTrue` is expected to fail.

**Cost.** A step without budget may evaluate two conditions. A result for a paused instance with conditional events pays for one more step.

**Review.** A second person added the step before a result, because late timers and signals now leave instances paused for a moment. `TestAResultDoesNotOvertakeAConditionThatTheNextStepMakesTrue` in `internal/shard/interruption_test.go` fails without it.
