# After a resumption, one item waits for the shard of another item's key

**Found by** the independent check of the fixes to delivery at b582c7ac. It was the cost of mending [items-result-passes-message](2027-01-09-items-result-passes-message.md), and `41c8fb7b` does not have it.

**How it shows.** Seven of eight items got messages during a suspension, and the eighth a job's result. The instance was resumed while the shards of some keys were down. The result was taken only once they were back.

**Cause.** A parked wait blocks all the inputs of its instance until its mailbox has answered, because its message may be the older one.

**Fix.** A wait remembers the place of the offer that has parked it. The publication is acknowledged only after that, so whatever was queued earlier passes the wait without an answer (`internal/shard/calltrees/resumed_waits.go`).

An input that came after the message still waits for its shard. It has to: the message must go first unless another instance has taken it, and only that shard knows. A wait that was unanswered at the suspension, or that a repair has opened since, counts from its cause.

**Test.** `TestAResumedItemDoesNotWaitForTheShardOfAnothersKey` in `internal/shard/order_of_items_test.go` failed at 954f2048.
