# slow-recall-doubles-message

- **Found by** the independent check of the fixes to models at aaa05cfd, in that of [accepted-loss-doubles-message](2027-01-09-accepted-loss-doubles-message.md).
- **How it showed.** With 200,000 instances on each of six nodes, publications were held for 30 s after an accepted loss, and then 15 messages were delivered twice.
- **Cause.** The shards needed longer to read their journals than the losing shard waited.
- **Fix.** It waits for as long as another shard reports that it is still reading. The original case was not run again.
- **Test.** `TestAShardThatHasLostWritesWaitsForAsLongAsAnotherIsReading`.
- **Cost.** Even a new message waits for every shard then, which breaks P9 (accepted-loss-holds-messages). The shard cannot tell it from the repeat of one that it has lost. Reading only the journals that changed since the loss would shorten the wait, and has not been tried.
