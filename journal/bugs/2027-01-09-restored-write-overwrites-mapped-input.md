# A restored write overwrites an input that a later repair has mapped

**Found by.** The independent check of the fixes at c3623188. It is a regression from 7f921593, by the fix of [queued-failure-undoes-correction](2027-01-09-queued-failure-undoes-correction.md).

**How it showed.** An operator set `amount` on a task, and resolved the input mapping that multiplies it. After the resumption the worker got the plain value.

**Cause.** The write's turn went to any variable further in, whatever had created that.

**Fix.** It does so only if the element's job has failed since, which only a queued input can have caused.

**Test.** `TestARestoredWriteLeavesTheInputThatALaterResolutionHasMapped` in `internal/shard/out_of_order_writes_test.go`.

**Cost.** None.
