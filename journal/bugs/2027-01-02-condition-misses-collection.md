# A conditional event missed changes of an output collection

**How it showed.** The boundary condition `list contains(votes, "no")` on a multi-instance task was true after the first item, and the event did not happen.

**Cause.** An item's result is stored apart from the variables, so nothing noted the change.

**Fix.** Collecting a result that is not null notes a change of the collection in the body's scope.

**Test.** The last model of `internal/process/testdata/scenarios/conditional_events`, which fails without the fix. The original reproduction now holds.

**Cost.** A condition on the collection is checked after each item.

**Review.** A condition that only the last item made true was still missed, because the body completed before the check. The body's conditions are now checked first,
and the same scenario has that case.
