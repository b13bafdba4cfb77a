# An update of jobs refused a filter on their element

**Found by** an independent check of `7db3989f`.

**How it showed.** A filter on `elementId` or `errorMessage` got 400, with advice about ended instances.

**Cause.** The frontend checked the plan's conditions as a search of instances.

**Fix.** `BatchPlan.Search` builds the search for all its callers.

**Cost.** None.

**Test.** `TestAnUpdateOfJobsTakesAFilterOnElementsAndErrors` in `internal/view`.
