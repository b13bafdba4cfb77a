# After an accepted loss, a message can be delivered again

**Found by** the audit of the documents at 41c8fb7b.

**How it shows.** A message is buffered on all three replicas. An instance takes it while C is down, and A and B then lose their disks. After `millrace recover --accept-data-loss`, the next instance takes it too.

**The limit.** Let the taker's shard be on the same three nodes. In another history nobody takes the message while C is down. All that is left, which is C's disk, is the same in both.
There the message is acknowledged, stored and owed to the next wait, so it is delivered, and so it is here. The only other choice is to drop every buffered message of such a shard, which loses writes that survived.
That is why the shard waits until an operator accepts the loss, and why the command says that messages may come again.

**What the proof leaves out.** If the taker is on a shard that lost nothing, and is still kept, its journal shows the delivery. That case was the bug [accepted-loss-doubles-message](2027-01-09-accepted-loss-doubles-message.md).
A shard that is down cannot show its journals. Waiting for it without a bound would let one shard stop the messages of another, so the losing shard goes on after 30 s.

**Test.** `TestAMessageThatWasTakenInALostTimeIsDeliveredAgain` in `internal/testing/sim` shows the limit, and one delivery without the loss.

**The independent check of the proofs at 45e0d0f3**, by reading. It holds where every record is lost. The case of a shard that stays down for 30 s more is a trade-off against P9, since the other shard knows that a report is missing and could wait.
