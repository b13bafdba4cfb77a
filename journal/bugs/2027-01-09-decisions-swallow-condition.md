# A decision's result is overwritten before its condition is checked

**Found by.** The independent check of the core at 4b37015e.

**How it showed.** Three parallel decisions gave the risks 9, 4 and 3, and the event for a risk above 8 never happened. 41c8fb7b did not have this.

**Cause.** No condition was checked while any decision was open.

**Fix.** See [decisions-mix-items-results](2027-01-09-decisions-mix-items-results.md). In other models, a decision no longer opens while another is open.

**Test.** `TestEachDecisionsResultIsUsedBeforeTheNextOverwritesIt` in `internal/shard/decision_test.go`.

**Cost.** None.
