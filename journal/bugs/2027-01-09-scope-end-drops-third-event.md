# The end of a scope takes only two of its queued events

**Found by.** The independent check of the fixes at 5fbaf270.

**How it showed.** Five writes gave two events if a repair then ended the scope.

**Cause.** Events were brought forward only once before the resumption and once after it.

**Fix.** The scope stays open while it has any.

**Test.** `TestASuspensionChangesNoConditionalEvent` in `internal/shard/out_of_order_writes_test.go`.

**Cost.** None.
