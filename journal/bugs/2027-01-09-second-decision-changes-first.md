# second-decision-changes-first

- **Found by** the independent check of the fixes to the core at 4bac5c8d.
- **How it showed.** A decision read a value that a parallel path wrote after its task was entered, only because a later task had the same result variable.
- **Cause.** In a model with such tasks, every decision waited for all other paths.
- **Fix.** A decision waits only while another's result may be in use: from that result until no other path has work left, and always in a parallel multi-instance. The request's event says so, and older journals fold as before.
- **Test.** `TestALaterDecisionWithTheSameResultChangesNothingForTheFirst`.
- **Cost and limits.** One more mark in snapshots. **Still open:** a decision that does wait sees what the other paths write meanwhile. To keep both, it would have to be evaluated at once and its result be held. An input mapping keeps the earlier value. `TestTheSecondOfTwoParallelDecisionsSeesTheVariablesOfItsEntry` is expected to fail.
