# slow-recall-doubles-message

- **Found by** the independent check of the fixes to models at aaa05cfd, in that of [accepted-loss-doubles-message](2027-01-09-accepted-loss-doubles-message.md).
- **How it showed.** With 200,000 instances on each of six nodes, publications were held for 30 s after an accepted loss, and then 15 messages were delivered twice.
- **Cause.** The shards needed longer to read their journals than the losing shard waited.
- **Fix.** It waited for as long as another shard reported that it was still reading, and since cluster version 4 it [waits for every report](../2027-01-10-no-timeout-on-safety.md). The original case was not run again.
- **Test.** `TestAShardThatHasLostWritesWaitsForAsLongAsAnotherIsReading`.
- **Cost.** Even a new message waits for every shard then, which breaks P9 (accepted-loss-holds-messages).

## What need not wait

A node that knows of a loss says so in the ids that it makes up, and no lost message can have had such an id. So a message without an id of its own now goes on, and so does the wait that takes it.
It still waits behind an untaken message from before the loss. It also waits if it needs a receiver, or could both start an instance and reach a wait, because the mailbox may have forgotten that wait.
`TestMessagesWithoutIDsGoOnWhileALossIsRepaired` in `internal/testing/sim` and `TestAMessageWithoutAnIDPassesAShardThatIsDownAfterALoss` fail without this.

## The proof for the rest

Let L be the losing shard, and X any other, from which L has not heard since. A client publishes M under an id that L does not know, and an instance on L waits for it.
In one history M is new. In the other it was published in the lost time, an instance of the same process on X took it, and the client repeats it as the manual advises.
All shards but X hold the same in both. P9 has L deliver M without X in the first, and P1 forbids that in the second. So each such message either waits for every shard or may be
[delivered twice](2027-01-09-accepted-loss-doubles-message.md). The same holds for a buffered message whose taking L may have lost. `TestANewMessageAfterALossWaitsForNoOtherShard` is expected to fail.

Nothing in this depends on how long X has been silent, so no deadline is safe either. `TestAShardThatHasLostWritesWaitsForTheOthersOnlyForAWhile` is expected to fail for that.

The proof does not say how long the wait must be while all shards are up. Reading only the journals that changed since the loss would shorten it, and has not been tried.
