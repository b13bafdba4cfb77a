# After an accepted loss, the repeat of a message may not reach its instance

**Found by** an independent check of the operator's tools at 4b37015e, as a lead.

**How it shows.** An instance takes a message, and its shard loses that step by `millrace recover --accept-data-loss`. The client repeats the message under its id, as the manual advises, and gets 200. The instance goes on waiting.
In the simulation that hit 8 of 40 instances. Each had its correlation key on a shard that had lost nothing.

**Cause.** That shard still has the message as delivered, so it gives the first answer. The command does name this loss, but the manual's remedy did not cover it.

**Still open.** The manual now says to use a new id. No fix was built. Offering the message again whenever its taker waits would double it for an instance that has lost nothing, such as a loop.
A delivery would have to record its taker's commit. A repeat could then ask that shard whether it has taken the commit back (`Shard.TookBack`), and renew the message if so. That takes a new kind of envelope, and some bytes in every delivery.

**Test.** `TestAWaitThatALossHasReopenedGetsTheRepeatOfItsMessage` in `internal/testing/sim` is expected to fail. It also checks that a new id reaches each such instance.
