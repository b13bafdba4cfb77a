# After `recover`, an error or an escalation that was on its way to a parent can wait for ever

**How it showed.** In a random run of three shards, with random models, repairs and accepted losses. A child stayed at its throw event, with no incident. Requests to it, and to a parent whose call was unconfirmed, were not acknowledged.

**Cause.** The throw, or the answer that nobody catches it, had been confirmed and was then lost. The repair after a loss asks again about calls and message waits, but not about throws.

**Still open.** The thrower does not keep what it has thrown, so it cannot send that again, and a parent's receipt does not say whether it caught the throw or passed it on. Letting every waiting thrower go on after a loss would be wrong for those whose throw is still on its way. No fix has been written. A throw waits for a few commits, so a loss seldom meets one.

**Test.** `TestAThrowWhoseAnswerIsLostGoesOn` in `internal/shard/loss_repair_test.go` is expected to fail.

**Review.** None yet.
