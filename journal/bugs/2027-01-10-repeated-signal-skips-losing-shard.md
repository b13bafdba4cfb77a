# A repeated signal did not reach the shard that had lost it

**Found by** an independent check of the operator's tools at `7db3989f`.

**How it showed.** An accepted loss took a signal from 13 of 24 subscribers. Its repeat got 200 and never reached them, and its status said that all had it.

**Cause.** The shard of the signal's name had lost nothing, and answered the repeat from its record. It reminded only the shards that owed a result, and a reminder was never delivered.

**Fix.** The first repeat after a loss sends the signal again, also to the lost slots that it had reached. A shard delivers it unless it has a record of it, or may have deleted one. Deliveries are not counted twice. A repeat after the dedup window still delivers nothing, because no shard knows any more whether it has had the signal.

**Cost.** That repeat waits for the losing shards. `Span` has a new field.

**Test.** `TestTheRepeatOfASignalReachesOnlyTheShardThatHasLostIt` in `internal/shard`.
