# After `recover`, the closing of a message wait could halt the shard of its key

**How it showed.** In a random run of three shards, with random models, repairs and accepted losses. An instance had lost the opening of a wait, and opened it again. When it closed while another instance was waiting for the same name and key, the mailbox's shard panicked, on every replica.

**Cause.** A journal that has gone back uses the ids of its waits again. The mailbox found the forgotten wait by that id, but looked for the next in its queue from the time of the new one, and so passed over those in between.

**Fix.** `removeSubscription` in `internal/shard/message.go` goes by the time of the subscription that it has found.

**Test.** `TestAWaitThatHasTheIDOfAForgottenOneLeavesItsMailbox` in `internal/shard/loss_repair_test.go` fails without the fix.

**Cost.** None.

**Review.** The test fails without the fix. Without a loss, the subscription that is found has the time of the one that is asked for, so the key is the same as before. Nothing was found.
