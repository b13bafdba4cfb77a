# A repaired script undoes a queued result

**Found by.** The independent check of the core at 5e338119.

**How it showed.** Two paths appended to a list, one after a queued result and one after a resolved incident. The list ended with one entry.

**Cause.** What the resolved script had computed was restored over the result, which had built on it.

**Fix.** Only a variable that an operator's request has set is restored. See [the rule](../2027-01-09-early-writes.md).

**Test.** `TestAResolvedScriptDoesNotUndoAQueuedResult` in `internal/shard/out_of_order_writes_test.go`.

**Cost.** A queued input can overwrite what a repaired script has computed, as at 41c8fb7b. That is the outcome of the repair first and the input second.
