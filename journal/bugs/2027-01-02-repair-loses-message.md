# A migration or a modification that opened a wait again lost the message on its way to that wait

**How it showed.** A message was acknowledged while its taker waited. A repair closed the wait and opened it again before the offer arrived.
The new wait had opened after the time to live, so the message expired.

**Cause.** The model decided whether a closing extends messages and names the wait that follows. An operator's request is not in the model.

**Fix.** Every closing does both, and the analysis of which waits recur is deleted. A migration to another process takes the
instance's stays to the new consumer. None of this needs the mailbox to have known of the first wait.

**Test.** `TestAMessageFollowsAWaitThatARepairOpensAgain` in `internal/shard/message_repairs_test.go` tries three repairs, with the wait known
and unknown to its mailbox. All six cases fail without the fix. The original reproductions now lose no message.

**Cost.** A message that an instance leaves in line reads `BUFFERED` for one more time to live, even if that instance never comes back.
Subscription updates have new fields.

**Review.** An independent review read the fix, saw its test fail with the heart of the fix removed, and ran the original reproduction again, which holds.
