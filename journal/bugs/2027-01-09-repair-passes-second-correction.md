# A resolution passes the write that was sent before it

**Found by.** The independent check of the core at 5e338119.

**How it showed.** During a suspension, an operator set `amount` to 5, corrected it to 50 and resolved an incident. The bill was for 5.

**Cause.** A write that a conditional event watches was queued behind earlier inputs and owed checks, and other repairs passed it.

**Fix.** No write is queued any more. Its conditions are checked at once, and only their events wait. See [the rule](../2027-01-09-early-writes.md).

**Test.** `TestAWatchedVariableIsWrittenAtOnce` in `internal/shard/out_of_order_writes_test.go`.

**Cost.** The path of such an event sees the value that was set last during the suspension, and not the one that triggered it.
