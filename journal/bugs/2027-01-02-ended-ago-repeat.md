# `batch create --ended-ago` could not be repeated under its request id

**How it showed.** The second run got 422, and the advice to use a new id, which would begin a second operation.

**Cause.** Each run turns the age into another date, so the requests differed.

**Fix.** The command sends the age beside the filter, as `endedAgo`. The fingerprint of such a plan has the age in place of the date. A repeat gets the first operation, with the first run's date. The date still comes from the operator's clock, so a node's wrong clock cannot widen an erasure.

**Test.** `TestARepeatedBatchOperationIsKnownByItsAgeAndNotByItsDate` in `internal/engine`, and `TestABatchOperationSaysWhichAgeItsDateStandsFor` in `cmd/millrace`. Both fail without the fix, and both reproductions now hold.

**Cost.** One more optional member in the request and the stored plan.

**Review.** An independent review read the fix, saw the engine's test fail without it, and ran both reproductions again, which hold.
A third found that the age stood for every bound of the end date, so that a repeat with another earliest date got the first answer instead of 422. It now stands only for the latest. `TestAnAgeDoesNotStandForTheEarliestEndDateOfABatchOperation` fails without that.
