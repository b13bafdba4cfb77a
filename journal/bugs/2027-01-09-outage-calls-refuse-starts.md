# Calls that wait for dead shards get other processes' starts refused

**Found by.** An independent check of outages at `41c8fb7b`.

**How it showed.** While one cell had no majority, a sound node refused up to 28 of 30 starts as overload. It had only spread calls with large variables to send there.

**Cause.** Each envelope waited 7 s for a shard that was known to be down, in the room of clients' starts, and was then sent again at once.

**Fix.** An envelope of 4 KiB or more is given up as soon as its shard is known to be down, as a client's request is. It stays in its outbox.

**Test.** `TestOnlyASmallEnvelopeWaitsForAShardThatIsDown` in `internal/frontend` checks that rule. No test fills a node's room in this way. On six real nodes, the case refused 25 of 30 starts at 41c8fb7b, and none with the fix.

**Cost.** After an outage, such an envelope leaves with its outbox's next attempt.
