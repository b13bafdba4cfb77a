# A business rule task ignores its conditional boundary event

**Found by** the independent check of the models at 954f2048. It comes from the fix of [lookup-sees-later-variables](2027-01-09-lookup-sees-later-variables.md), and `41c8fb7b` fires the event.

**How it showed.** An order with `hold` set was shipped, although its rule task had a boundary event for `hold`. A parallel path's write did not fire the event either.

**Cause.** No condition is checked until the decision has been evaluated, and the result closed the task's waits.

**Fix.** Such a task always keeps its result until its turn, and waits for its conditions meanwhile. If the decision fails, it is evaluated again in its turn, so the event also comes before an incident.

**Cost.** One more step for such a task. The journal shows its conditions' waits opened twice, and a decision whose result an interrupting event then drops.

**Test.** `TestAConditionalBoundaryEventComesBeforeADecisionsResult` in `internal/shard`.
