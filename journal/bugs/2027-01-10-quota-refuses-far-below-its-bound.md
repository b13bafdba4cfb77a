# A quota refused uneven use far below its bound

**Found by** an independent check of `7db3989f`.

**How it showed.** On 12 shards, starts were refused at 16% of `storedBytes`, and 83% of the messages for one key at 60% of `startsPerSecond`.

**Cause.** Each shard enforced only the share of its slots.

**Fix.** Shards report to a ledger, which adds up the bytes and lends what they leave of a rate. See [the decision](../2027-01-10-quotas-across-shards.md).

**Cost.** While a tenant has a quota, each shard makes up to four calls a second to the shard of its ledger.

**Test.** `TestOneShardMayUseTheStartsThatTheOthersLeave` and `TestAQuotaOfStoredBytesCountsAllShardsTogether` in `internal/testing/sim`.
