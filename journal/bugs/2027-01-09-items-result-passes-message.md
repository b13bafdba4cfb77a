# After a resumption, one item's result passed another item's earlier message

**Found by** the independent check of the core at 7f921593. `41c8fb7b` has it too.

**How it showed.** The first of two items to end was to win. During a suspension, the second got its message, and a second later the first one's job was completed. After the resumption the job won in 6 of 8 instances.

**Cause.** A parked wait becomes unconfirmed at the resumption, and an unconfirmed wait blocks only the inputs of its own item.

**Fix.** At first, a parked wait blocked all the inputs of its instance. That went only for 64 waits, because each input looked at them all, and it caused [another bug](2027-01-09-resumed-item-waits-for-others-shard.md).
The waits are now listed by the age of their messages, and an input looks at the oldest (`internal/shard/calltrees/resumed_waits.go`).

The independent check of c7322c62 found that items which share a key then took three to five messages a second, as 954f2048 did for its first 64 waits. The others stayed listed for a message that one had taken, until their next answer.
One of them now asks again at once, and the rest block nothing meanwhile (`TestResumedItemsThatShareKeysTakeTheirMessagesInOrderWithoutAPause`).

**Open up to cluster version 3.** That goes for the waits that were open at the resumption. One that opens while the instance catches up blocks only its own item, so a result can pass the message for that. The message stays buffered.
Nothing but its mailbox knows whether such a wait is owed one. To list it would make every item wait for the shard of each other item's next key, which is the delay that was just mended. That was not tried.
`TestAQueuedResultDoesNotPassTheMessageOfAnotherItemsNextWait` was expected to fail.

**Test.** `TestOneItemsQueuedResultDoesNotPassAnothersMessage` and `TestAQueuedResultPassesNoMessageOfVeryManyItems` in `internal/shard/order_of_items_test.go`. The second failed at 954f2048.

**Cost.** One more row for each such wait until it has had its message, and up to 128 reads for each input meanwhile.

**Mended.** A suspended instance now takes its inputs as they come, under cluster version 4. The items have nothing to catch up on. `TestAResultInASuspensionDoesNotPassTheMessageOfAnotherItemsNextWait` in `internal/shard` shows it.
