# A sorted page that lacked a shard looked whole

**Found by** an independent check of `7db3989f`.

**How it showed.** A search that had found something got 200 beside a missing shard. Camunda's clients cannot see `missingShards`, so they took that page for the first items.

**Cause.** Only an empty page was refused.

**Fix.** Under `/v2`, a search with a `sort` gets 503 if a shard is missing, unless it has sent `allowPartial`.

**Cost.** Such searches are unavailable while any shard that they ask is. The console and the commands send `allowPartial`, and name the missing shards.

**Test.** `TestASortedPageThatLacksAShardIsRefused` in `internal/gateway/rest`.
