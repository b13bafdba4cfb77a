# An instance with a very long backlog never caught up

**How it showed.** Random models were run with a step's budget lowered from 100,000 units to 500, and two of them paused and resumed for ever without doing anything.
With the real budget, this happened to a suspended instance that had a message wait, a postponed interruption and 100,000 postponed writes.

**Cause.** A step that goes on from a pause looks into the inbox before it resumes a result. That look counts one unit for each wait, and one for each result if any is an interruption.
If it used up the budget and found nothing, the step paused, and the next one began with the same look.

**Fix.** A look that finds nothing resumes the first result at once, so each such step makes progress.

**Test.** `TestALookIntoTheInboxDoesNotUseUpEveryStep` in `internal/process/inbox_test.go` fails without the fix.

**Cost.** A step can resume one result more than before. An instance with such a backlog resumes only one result in each step until the interruption has had its turn.

**Review.** The test fails without the fix. The new branch does what the step's next turn would have done, since a look that finds nothing changes none of the other work that could come first. Only the check of the budget is left out.
A look that finds a wait takes a message or resumes a result, and one that finds nothing to resume leaves no work, so those cannot repeat either.
About 3,200 random models were run four times each with a budget of 500 units. None paused for ever, and no replay differed. No fault was found.
