# A wait on a shard whose clock is behind hides an older claim

**Found by.** `TestEachInputReachesJustTheWaitsThatItsTimeAllows`, in 6 of its first 1,500 seeds.

**How it showed.** A resumed instance never got the expired message that it was owed, while another instance of its process waited on the same key.

**Cause.** Subscriptions are queued by the clocks of their own shards. The mailbox took the first one's claim to include all the others'.

**Fix.** It keeps the largest leeway of the queue, which includes the offsets, and searches the queue for any message within that.

**Test.** `TestAWaitOnAShardWhoseClockIsBehindDoesNotHideAnOlderClaim` in `internal/shard/token_contexts_test.go`.

**Cost.** None.
