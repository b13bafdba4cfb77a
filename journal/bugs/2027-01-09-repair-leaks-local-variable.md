# A local variable overwrites the instance's after a repair

**Found by.** The independent check of the core at 4b37015e.

**How it showed.** A resolved script task had a local `amount`. At the resumption, the instance's `amount` got that value. 41c8fb7b did not have this.

**Cause.** An early write read its scope's id after the step, when that token had been cleared or reused.

**Fix.** The id is noted at the write.

**Test.** `TestALocalVariableOfARepairedElementStaysLocal` in `internal/shard/out_of_order_writes_test.go`.

**Cost.** None.
