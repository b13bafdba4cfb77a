# Paging back by end date never ended

**Found by** an independent check of `7db3989f`, on real nodes.

**How it showed.** With a filter on an ended state, in the order of `endDate`, `startCursor` was null. `"before": null` gives the first page, so a loop that goes back until a page is empty never ended.
By its code, the console's list of ended instances went back to its first page too.

**Cause.** Such pages had no cursor for going back.

**Fix.** Every page with items has one. Ended instances keep their places, so they are read in reverse like those in the order of their starts. If the filter admits live instances, the cursor gets 400, as the manual says.
Refusing all would have broken the console's button.

**Test.** `TestEndedInstancesArePagedBackInTheOrderOfTheirEnds` in `internal/node`.
