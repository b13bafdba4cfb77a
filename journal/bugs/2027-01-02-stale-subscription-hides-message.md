# A stale subscription of a migrated instance kept a message from other instances

**How it showed.** In a random run with repeated envelopes, an instance waited beside a buffered message that its process had not taken. Its start had been acknowledged, so its deadline could have beaten that message.

**Cause.** Another instance had been migrated from that process, and had taken the message under its new one. A late copy of its old opening then put a stale subscription at the head of the old process's queue.
An offer would have removed that, but no instance is offered a message twice. The search behind the head looked only for skipped messages, and this one did not count as skipped.
It stayed so until the next message came, or until the review of stale subscriptions after 60 s.

**Fix.** Each message that the head of the queue has taken under another process counts as skipped, so the other subscriptions are searched (`nextMatch`).

**Test.** `TestAStaleSubscriptionOfAMigratedInstanceKeepsNoMessageFromOthers` in `internal/shard/message_repairs_test.go` fails without the fix.

**Cost.** That case costs a search of the queue.

**Review.** A reviewer who did not write the fix saw the test fail without it, and found no fault by reading or in short random runs with repeated envelopes, migrations and splits.
The new branch needs a message that the first subscription's instance has taken under another process. It widens the search and moves no cursor, and each subscription that is found must still have its own claim.
