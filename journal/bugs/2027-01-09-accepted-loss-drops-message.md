# After an accepted loss, the repeat of a message may not reach its instance

**Found by** an independent check of the operator's tools at 4b37015e, as a lead.

**How it shows.** An instance takes a message, and its shard loses that step by `millrace recover --accept-data-loss`. The client repeats the message under its id, as the manual advises, and gets 200. The instance goes on waiting.
In the simulation that hit 8 of 40 instances. Each had its correlation key on a shard that had lost nothing.

**Cause.** That shard still has the message as delivered, so it gives the first answer. The command does name this loss, but the manual's remedy did not cover it.

**Fix.** After a loss, the taker's journal decides. The first repeat asks each taker in a lost slot whether its journal has the message, and renews the message if not. A taker that is gone has lost it only if its key is from the lost time.
Recording the taker's commit in every delivery was rejected. It costs bytes without any loss, and would not cover older messages.

**Tests.** `TestAWaitThatALossHasReopenedGetsTheRepeatOfItsMessage` in `internal/testing/sim`, and `internal/shard/lost_deliveries_test.go`.

**Cost and limits.** That repeat waits for the taker's shard, as the first attempt did. Only a message that is still stored is asked about, so the repeat must come within the dedup window after its expiry.

## Without a repeat

The independent check of this fix found accepted-loss-needs-repeat: nothing happened without a repeat, and the sender of an older message has no reason for one.

**Fix.** After a loss, each shard goes through its stored messages, 256 at a time, and asks the takers in the lost slots about them. Once a batch is answered, its lost messages return to the ends of their lines, in order.
They keep their expiry, so none reaches a wait that opened too late. A taker answers only after it has announced its waits again, because the message could otherwise start an instance.

**Tests.** `TestAWaitThatALossHasReopenedGetsItsMessageWithoutARepeat` in `internal/testing/sim`, and `TestAMessageFromBeforeTheLostTimeReachesTheInstanceThatIsStartedAgain` and the tests after it.

**Cost and limits.** Each loss has every stored message read once, in the background, and a taker's journal once for each batch that names it. A message that was sent later can come first.
One that expires before its wait opens again shows as expired, and a repeat renews it.
