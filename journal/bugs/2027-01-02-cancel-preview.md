# The preview of a cancellation was only a lower bound

**How it showed.** The preview of cancelling 4,000 instances of one process said "at least 2022".

**Cause.** A cancellation leaves out child instances, and the index did not know which those are. In the same way it could not count the active instances with an incident once one of them was suspended.

**Fix.** Being a child and being suspended are traits in each of an instance's terms, so the index counts such instances apart.

**Test.** `TestTheIndexCountsWhatABatchOperationSelects` in `internal/view/exact_test.go` fails without the fix. The original reproduction now holds.

**Cost.** The index has a new format. An entry may take one more byte, and a suspension changes all of an instance's terms.

**Review.** An independent review compared the previews of seven operations with what they then changed on real nodes, among child instances, suspended ones and incidents. Each was exact.
