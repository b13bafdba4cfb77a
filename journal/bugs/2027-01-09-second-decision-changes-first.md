# second-decision-changes-first

- **Found by** the independent check of the fixes to the core at 4bac5c8d.
- **How it showed.** A decision read a value that a parallel path wrote after its task was entered, only because a later task had the same result variable.
- **Cause.** In a model with such tasks, every decision waited for all other paths.
- **First fix.** A decision waited only while another's result might be in use. One that did wait still saw later writes.
- **Fix.** Every decision is evaluated at once, and its task keeps the result until the other paths have gone as far as they can. That is the moment at which 41c8fb7b wrote it. The analysis of which decisions share a variable is gone. Copying the variables at the entry was rejected, because its size has no bound.
- **A regression.** The independent check of this fix at aaa05cfd found that parallel decisions which added to one total lost their updates. A decision that reads a waiting result is now evaluated in its turn, as `TestADecisionThatReadsAnEarlierOnesResultWaitsForIt` shows.
- **Tests.** `TestTheSecondOfTwoParallelDecisionsSeesTheVariablesOfItsEntry`, `TestTheDecisionsOfParallelItemsSeeTheVariablesOfTheirEntry` and `TestALaterDecisionWithTheSameResultChangesNothingForTheFirst`.
- **What remained.** Such a decision sees the variables of its turn. So of two decisions in a row in parallel items, each second one reads the last item's first result, as at 41c8fb7b. `TestTheSecondDecisionOfAnItemReadsThatItemsFirst` was expected to fail.
- **Attempt** (2590b6b2, undone). A path kept its turn while a waiting task would overwrite one of its results. That mended two decisions in a row, but [lost updates and overwrote other paths' results](2027-01-09-kept-turn-loses-running-total.md). With one variable, any order of turns that serves one path can spoil another's.
- **Cost and limits.** A decision beside a moving path takes one more step and event, and its result is journalled twice. Once waiting results take half of an instance's room, further decisions are evaluated in their turn, as all were at 41c8fb7b. `TestResultsThatCannotAllWaitInAnInstanceDoNotMix` covers that.
- **Closed by a ruling, and not by a fix** (2027-01-10). The engine behaves as before. Three parallel items write one variable of the process, and script tasks mix just as decisions do: `[20,30,30]`. With `fee` local to the item, the result is `[10,20,30]`. So this is a race in the model, which the manual now describes and a deployment warns of. The expected failure has become `TestTheSecondDecisionOfAnItemReadsTheLastItemsFirst`. See [the reasons](../2027-01-10-warnings-and-causes.md#races).
