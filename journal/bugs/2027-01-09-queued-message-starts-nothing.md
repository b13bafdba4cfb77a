# Messages in line for an instance that ends start nothing

**Found by.** The independent check of the core at `41c8fb7b`.

**How it showed.** Twelve messages without a time to live were sent at once to an aggregator. A third were neither taken nor started an instance.

**Cause.** The run of an unacknowledged message counted from its offer. So the instance ended later than the messages behind it were stored, and those had expired for the next start.

**Fix.** Every message's run counts from when it was stored, or from its wait's time if that is later.

**Test.** `TestTheMessagesInLineForAnInstanceThatEndsStartTheNext` in `internal/shard/token_contexts_test.go`.

**Cost.** The next wait then needs a row for its lateness.
