# An instance with a loop and a very long backlog paused for ever

**How it showed.** With a step's budget lowered to one unit, 4 of 2,121 random models paused and resumed without doing anything. Reading the code then gave a case with the real budget:
an instance with a loop, a message in its inbox, a postponed interruption and 100,000 postponed writes.

**Cause.** At a turn of a loop, a step first looks for a message that the loop has kept from its wait. That look counts one unit for each result and each wait.
If it used up the budget, the step paused, and the next one began with the same look. An [earlier fix](2027-01-02-inbox-look-fills-step.md) had mended only another such look.

**Fix.** The budget never stops a step that has gone on from a pause before it has written a further event. That holds for every search with which a step can begin.

**Test.** `TestALookForAnOverdueMessageDoesNotUseUpEveryStep` in `internal/process/inbox_test.go` uses the real budget, and fails without the fix. The four random models go on with it.

**Cost.** Only a step that would have changed nothing is different. It exceeds its budget by one piece of work, so such an instance moves by one element in each step until its backlog is shorter.

**Review.** A reviewer who did not write the fix saw the test fail without it, and kept it. A step stays bounded, because each search that writes no event runs at most once before one that does.
With a budget of one unit, no resumed step of more than 2,000 random models went round its loop more than four times before it wrote an event.
