# In a pause, a message goes to a wait that an earlier event will end

**How it showed.** A subprocess waited for the messages a and b, and a led to a terminate end event. Behind the subprocess was another wait for b. A suspended instance was sent a and then b.
The inner wait took b, and the outer one never got it, as it does without the suspension. The variables of b were written. This was found by comparing random models with and without a suspension.

**Cause.** A message that arrives in a pause ends an open wait at once, and only its result is postponed. What the earlier paths will do to that wait, and which other waits they will open, is not known until they have run.

**Still open.** Leaving the wait open until the earlier paths have run would let a later timer or a job's result end the wait first, and a published message has to be answered when it arrives.
A fix would have to postpone the choice of the wait for every kind of input. That has not been tried.

**Test.** `TestAnOpenWaitTakesNoMessageIfAPostponedResultWillEndIt` in `internal/process/inbox_test.go` is expected to fail.

**Cost.** None.

**Review.** None yet.
