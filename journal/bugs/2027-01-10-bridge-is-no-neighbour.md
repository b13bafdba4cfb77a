# A node found a way round a cut only through its neighbours

- **Found by** seed 1000000038 of `TestSeeds`.
- **How it showed.** Three nodes were cut off from three others, and a seventh reached all. A start through that got 504, because its shard's leader could not send an envelope across the cut.
- **Cause.** A router asked only its neighbours and the group's replicas to forward a ping, and the seventh node was neither.
- **Fix.** A search that has lasted a second also asks one of eight other nodes in each round. In a cluster of up to about fifteen, that is all of them. In a larger one, a single node that reaches both sides may still be missed.
- **Cost.** One more ping in each round of a long search.
- **Test.** `TestANodeReachesAShardThroughTheOnlyNodeThatReachesBoth` in `internal/testing/sim`.
