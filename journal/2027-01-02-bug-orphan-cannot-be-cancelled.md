# After `recover`, nobody could cancel a child whose call was lost

**How it showed.** In a random run of three shards, with random models, repairs and accepted losses. A child whose parent had lost the call, or had been lost itself, refused every cancellation. If it waited or looped for ever, only a modification that led it to an end event could stop it.

**Cause.** Only its parent ends a child, and that knew nothing of it.

**Fix.** A shard notes when it has heard of a loss. A child that was started by then accepts a cancellation. See `mayBeOrphan` in `internal/shard/loss_repair.go`.

**Test.** `TestAChildWhoseCallMayBeLostCanBeCancelled` in `internal/shard/loss_repair_test.go` fails without the fix. `TestAChildThatIsCalledAfterALossRefusesACancellation` shows the limit.

**Cost.** The shard cannot tell which of those children have lost their call. If a parent still waits for one that is cancelled, it gets an incident, whose resolution calls again. One new field in the shard's meta row.

**Review.** The test fails without the fix. Without a loss the noted time is zero, so every child that was started after 1970 refuses as before.
A batch that cancels instances goes the same way as a single request. So if its filter takes children from before a loss, it now cancels them, and their parents get incidents.
