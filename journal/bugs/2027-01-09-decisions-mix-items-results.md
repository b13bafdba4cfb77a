# Each item reads the last item's decision

**Found by.** The independent check of the core at 4b37015e.

**How it showed.** Three items looked up their fees and doubled them, and got [6, 6, 6] where 41c8fb7b gave [2, 4, 6]. User tasks with a form behind such a decision all went to the last person.

**Cause.** The fix of [lookup-sees-later-variables](2027-01-09-lookup-sees-later-variables.md) answered all open decisions before any path went on.

**Fix.** Where two decisions of a model can write one variable, each is answered only when the run has nothing else to do, as before. Forms are answered before decisions. Opening only one decision at a time was tried first. Tokens advance in turns, so the results still mixed.

**Test.** `TestEachDecisionsResultIsUsedBeforeTheNextOverwritesIt` in `internal/shard/decision_test.go`.

**Cost.** In such a model, a decision saw what parallel paths had written since its task was entered. The fix of [second-decision-changes-first](2027-01-09-second-decision-changes-first.md) has replaced this one.
