# A moved token undoes the message that it takes next

**Found by.** The independent check of the core at 5e338119.

**How it showed.** A token was moved during a suspension, set `status` to "waiting", and took a queued message that set it to "paid". It ended as "waiting".

**Cause.** Every write of the resumed run was restored at the place of the move, behind the message.

**Fix.** Only a variable that an operator's request has set is restored. See [the rule](../2027-01-09-early-writes.md).

**Test.** `TestAMovedTokenDoesNotUndoTheMessageThatItTakes` in `internal/shard/out_of_order_writes_test.go`.

**Cost.** None.
