# A rule counted from a delivery that could not have been committed

- **Found by** the independent review of the checks at 41c8fb7b, in `verify --nodes 5 --duration 12m --schedule aimed --seed 96014`.
- **Showed as** a violation of `live-shards-keep-pace`, although the delivery came 66 ms after the shard of the signal's name had its majority back.
- **Cause:** the rule began its 5 s at the first delivery's stamp. A leader without a majority stamps what it cannot commit.
- **Fix:** they begin once the name's shard is live and linked with the subscriber's, or when a client has seen a delivery and that shard is running. A third shard excuses nothing.
- **Test:** `TestLiveShardsKeepPaceOnceTheShardOfTheNameCanPassASignalOn` has two sound records and four planted violations. The run's own record was not judged again.
