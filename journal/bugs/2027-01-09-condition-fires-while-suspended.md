# A conditional event happens during a suspension

**Found by.** The independent check of the fixes at 4bac5c8d. Earlier builds did not have it.

**How it showed.** A user task's completion emptied a subprocess, whose boundary event then happened at once.

**Cause.** The checks at the end of a scope did not look at the suspension.

**Fix.** Such a scope stays open until its event has happened after the resumption.

**Test.** `TestASuspensionChangesNoConditionalEvent` in `internal/shard/out_of_order_writes_test.go`.

**Cost.** None.
