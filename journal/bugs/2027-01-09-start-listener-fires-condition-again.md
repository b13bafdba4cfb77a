# The end of a start listener triggers a conditional event again

**Found by** the independent check of the models at 954f2048. `41c8fb7b` does not have it.

**How it showed.** Two messages set `x` to 1 and 2 while their start listeners waited. An event for `x = 1` happened twice.

**Cause.** The first start event wrote its variables again after its listener.

**Fix and cost.** Those of [start-listener-undoes-own-result](2027-01-09-start-listener-undoes-own-result.md).

**Test.** `TestTheEndOfAStartListenerTriggersNoConditionAgain` in `internal/process`.
