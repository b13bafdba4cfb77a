# An ending instance gets an operator's stale value back

**Found by.** The independent check of the core at 5e338119.

**How it showed.** An operator set `total` to 100, the resumed child added 20 and ended, and its parent got 100.

**Cause.** An instance's end restored all early writes, and did not know of those that its last step had built on them.

**Fix.** The end counts those too. So does any later step of a token that comes after the operator's write, as one behind an earlier message does. See [the rule](../2027-01-09-early-writes.md).

**Test.** `TestAChildThatItsResumptionEndsReturnsWhatItHasComputed` and `TestWhatAMovedTokenComputesBehindAnEarlierMessageIsKept` in `internal/shard/out_of_order_writes_test.go`.

**Cost.** None.
