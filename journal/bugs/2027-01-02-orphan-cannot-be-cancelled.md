# After `recover`, nobody could cancel a child whose call was lost

**How it showed.** In a random run of three shards, with random models, repairs and accepted losses. A child whose parent had lost the call, or had been lost itself, refused every cancellation. If it waited or looped for ever, only a modification that led it to an end event could stop it.

**Cause.** Only its parent ends a child, and that knew nothing of it.

**Fix.** A first fix let any child from before a loss accept a cancellation. That also ended children whose calls were open, as the aimed schedule of `millrace verify` showed at seed 16103, and it was undone.
Now the walk through the instances that follows a loss has each running child ask its parent's shard (`askAboutCall` in `internal/shard/loss_repair.go`). If the parent neither waits for that child nor is about to end it, the child is marked, and a marked child accepts a cancellation.
Neither the question nor the answer moves an instance. A mark holds only until the shard hears of the next loss, which may bring the call back, and then every child asks again.
A child also asks as it starts if its call was made before the latest loss, since the walk may be over by then.

**Test.** `TestAChildWhoseCallIsLostCanBeCancelled` in `internal/shard/loss_repair_test.go` fails without the fix. `TestAChildWhoseParentSaysThatItsCallIsOpenRefusesACancellation` and `TestAChildWhoseCallALaterLossBringsBackRefusesACancellation` fail if the parent's wait or the mark's age is ignored.
With the second fix, the aimed schedule held at seed 16103.

**Cost.** One envelope for every running child after each loss, and one row for each orphan. `Call` has a new field. So has `Throw`, which an older build would take for a thrown error, so all nodes must have this build before a loss is accepted.

**Review.** The independent check of the promises found the harm of the first fix. In the review of the second, tests found no child with an open call that could be cancelled, and two orphans that could not. Both are mended, and their tests are in `internal/shard/loss_orphan_test.go`.
One was started by a call that was in flight throughout the recovery. For the other, the answer to a late copy of an earlier loss's question replaced the current answer in the outbox, so each loss's questions and answers now have their own rows.
That file also has a parent that is lost entirely, a mark that goes through a split, and 2,048 open calls of a parent that is running, suspended, migrated or split off. Modified and paused parents, erasure and backups were judged only from the code.
In two narrow cases, also seen only in the code, a marked child has an open call. A mark holds until the child's shard hears of a second loss, and a call that is made again with the same id and the same millisecond takes over a marked child. A cancellation then gives the parent an incident, as it would have if it had come a moment earlier.
`TestAModificationEndsAChildWhoseCallIsLost` shows that a modification can end such a child too.
