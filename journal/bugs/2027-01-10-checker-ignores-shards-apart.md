# The checker took a start's wait for another shard for a slow failover

**How it showed.** Seed 1000000038 of `TestSeeds` failed `failover-ridden-out` at `7337f8ff`. A start got 504 through a node that reached both sides of a partition of 13 s.

**Cause.** The start was stored within 8 ms. Its reply waited for the shard of its correlation key, whose leader was on the other side, as the guarantees demand.
The rule asked only whether the client's node could reach every shard, and not whether the shards could reach each other.

**Fix.** A 504 is excused if a link between two nodes that could lead shards was cut for at least half of the request. A 503 is not.
Passing envelopes through a third node would end the wait itself, and was not built.

**Test.** Two cases in `internal/tools/verify/check` show the excuse and its end.
