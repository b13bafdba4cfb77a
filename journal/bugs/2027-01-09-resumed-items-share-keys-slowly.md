# Resumed items that share a few keys take their messages slowly

**Found by** the independent check of the fix of [items-result-passes-message](2027-01-09-items-result-passes-message.md). `41c8fb7b` has it too.

**How it shows.** On three nodes, a multi-instance gets messages during a suspension. Each figure is one run, and the resumption can get 504 meanwhile.

| Items, keys, messages | `41c8fb7b` | 2fbdf834 | Now |
|---|---|---|---|
| 600, 4, 500 | 18 s | 10 s | 6 s |
| 2,000, 10, 1,500 | 16 s | over 60 s | 17 s |

**Cause.** The messages are taken in the order of their times, and a key's next is offered only once its last has been answered. So each costs a round trip, while all the other waits keep asking.

**Open up to cluster version 3.** Two attempts have only narrowed it: 2fbdf834, and no longer listing a wait again for an answer that may be outdated. If the one wait that asks for the others ends without a message, they are now ordered only within their own items.

**Test.** `TestResumedItemsThatShareKeysTakeTheirMessagesInFewRoundTrips` in `internal/shard/order_of_items_test.go` was expected to fail. Its bound of two round trips for each message fails at 2fbdf834.

**Mended.** A suspended instance now takes its inputs as they come, under cluster version 4. The resumption has no messages left to take. `TestSuspendedItemsThatShareKeysLeaveNoMessageToTheResumption` in `internal/shard` shows it.
