# A call reached a migrated instance with another key

**Found by** the independent check of the connectors after 0af02f92, which had caused it.

**How it showed.** The old webhook's `id` was the order, and the new one's was the payment. Payment 2, for order 7, also reached the migrated instance of order 2.

**Cause.** For a migrated wait with another key, the old version's expression was applied to the new webhook's input.

**Fix.** An input goes under another version's name only if both compute the key alike.

**Test.** `TestAMigratedWaitGetsNoOthersCallThoughItsKeyAndWebhookHaveChanged`.

**Cost.** Such a wait [gets nothing](2027-01-09-migrated-wait-loses-its-route.md) from the new webhook, as before.
