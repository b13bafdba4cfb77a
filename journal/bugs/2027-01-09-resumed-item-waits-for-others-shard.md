# After a resumption, one item waits for the shard of another item's key

**Found by** the independent check of the fixes to delivery at b582c7ac. It is the cost of mending [items-result-passes-message](2027-01-09-items-result-passes-message.md), and `41c8fb7b` does not have it.

**How it shows.** Seven of eight items got messages during a suspension, and the eighth a job's result. The instance was resumed while the shards of some keys were down. The result was taken only once they were back.

**Cause.** A parked wait blocks all the inputs of its instance until its mailbox has answered, because its message may be the older one.

**Still open.** The fix stays, because a wrong order is worse than a delay. A wait is parked by an offer, so it could remember that message's time and let earlier inputs pass. That has not been tried.

**Test.** `TestAResumedItemDoesNotWaitForTheShardOfAnothersKey` in `internal/shard/order_of_items_test.go` is expected to fail.
