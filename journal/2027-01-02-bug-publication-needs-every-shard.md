# A publication is unknown while a shard that has nothing to do with it is down

**How it showed.** With one shard down, a message whose key's shard was live got 504. Nobody was waiting for it, and in its model a timer leads to the wait.

**Cause.** This is the cost of the fixes of [timer-message-signal](2027-01-02-bug-timer-message-signal.md) and [unacknowledged-wait](2027-01-02-bug-unacknowledged-wait.md). It breaks P9, by which a shard with a majority goes on.

**Still open.** A timer must fire within 5 s on a shard that has a majority, even if that shard is cut off from the key's. The key of the wait that then opens can come from any variable, so the mailbox cannot know it beforehand.
To the mailbox, such a shard looks just like one that is down and has no wait. If it acknowledges the message in the one case, it does so in the other, where the sender's next signal or message overtakes it and is missed.
So one of the two promises gives way, and safety comes first. The engine asks more often than this argument requires: it does not tell signals or calls apart, and beside a job it could hold that job instead, which would stop the job while the key's shard is down.

**Test.** `TestAPublicationOnALiveShardIsAcknowledgedWhileAnotherShardIsDown` in `internal/testing/sim/horizon_test.go` is expected to fail.

**Cost.** None. The message is stored, and is taken if a wait comes.
