# After `recover`, nobody could cancel a child whose call was lost

**How it showed.** In a random run of three shards, with random models, repairs and accepted losses. A child whose parent had lost the call, or had been lost itself, refused every cancellation. If it waited or looped for ever, only a modification that led it to an end event could stop it.

**Cause.** Only its parent ends a child, and that knew nothing of it.

**Fix.** A first fix let any child from before a loss accept a cancellation. That also ended children whose calls were open, as the aimed schedule of `millrace verify` showed at seed 16103, and it was undone.
Now the walk through the instances that follows a loss has each running child ask its parent's shard (`askAboutCall` in `internal/shard/loss_repair.go`). If the parent neither waits for that child nor is about to end it, the child is marked, and a marked child accepts a cancellation.
Neither the question nor the answer moves an instance. A mark holds only until the shard hears of the next loss, which may bring the call back, and then every child asks again.
A child that starts only after the walk, from an envelope that was in flight throughout the recovery, does not ask.

**Test.** `TestAChildWhoseCallIsLostCanBeCancelled` in `internal/shard/loss_repair_test.go` fails without the fix. `TestAChildWhoseParentSaysThatItsCallIsOpenRefusesACancellation` and `TestAChildWhoseCallALaterLossBringsBackRefusesACancellation` fail if the parent's wait or the mark's age is ignored.
With the second fix, the aimed schedule held at seed 16103.

**Cost.** One envelope for every running child after each loss, and one row for each orphan. `Throw` has a new field, which an older build would take for a thrown error, so all nodes must have this build before a loss is accepted.

**Review.** The independent check of the promises found the harm of the first fix. The second has had none yet.
