# A later write's event passes an earlier result

**Found by.** The independent check of the fixes at 4bac5c8d. Earlier builds did not have it.

**How it showed.** A condition read two variables. A queued result changed one, and its check saw what an operator had set the other to later. The event interrupted a task whose result was queued, or happened twice.

**Cause.** Only the check in an event's own turn left out the later writes.

**Fix.** Every check sees an [early write's](../2027-01-09-early-writes.md) variable as of its token's time, and is made again in that write's turn.

**Test.** `TestASuspensionChangesNoConditionalEvent` in `internal/shard/out_of_order_writes_test.go`.

**Cost.** An early write also stores the former value of a watched variable.
