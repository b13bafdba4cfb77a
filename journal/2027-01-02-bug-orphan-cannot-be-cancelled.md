# After `recover`, nobody can cancel a child whose call is lost

**How it showed.** In a random run of three shards, with random models, repairs and accepted losses. A child whose parent had lost the call, or had been lost itself, refused every cancellation. If it waited or looped for ever, only a modification that led it to an end event could stop it.

**Cause.** Only its parent ends a child, and that knew nothing of it.

**Still open.** A fix was built, and undone. It let any child from before a loss accept a cancellation, because its shard cannot tell which of them have lost their call.
But then a child whose call was still open could be terminated too, and a batch could do that to many. The aimed schedule of `millrace verify` showed it at seed 16103, against the promise that only its call ends a child.
That is worse than a child that needs a modification to stop. A safe fix must ask the parent's shard first, and has not been built.

**Test.** `TestAChildWhoseCallIsLostCanBeCancelled` in `internal/shard/loss_repair_test.go` is expected to fail. `TestAChildWhoseCallHasOutlivedALossRefusesACancellation` has the case that the fix broke.

**Cost.** None.

**Review.** The independent check of the promises found the harm of the fix.
Another person compared the undoing with the fix, and found nothing left of it in the code or the formats. One sentence in the list of promises still allowed the cancellation, and is corrected. `TestAModificationEndsAChildWhoseCallIsLost` shows that the advice in the README works.
