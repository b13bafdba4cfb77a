# After a resumption, one item's result passed another item's earlier message

**Found by** the independent check of the core at 7f921593. `41c8fb7b` has it too.

**How it showed.** The first of two items to end was to win. During a suspension, the second got its message, and a second later the first one's job was completed. After the resumption the job won in 6 of 8 instances.

**Cause.** A parked wait becomes unconfirmed at the resumption, and an unconfirmed wait blocks only the inputs of its own item.

**Fix.** A parked wait blocks all the inputs of its instance until it has had its message (`internal/shard/messages/wait.go`).

**Still open.** That goes for the first 64 such waits of a family. Each input looks at every wait that may block it, so the work of a resumption would otherwise grow with the square of the messages.
An index of the unconfirmed waits by the age of what they are owed would remove the bound. It was not built. `TestAQueuedResultPassesNoMessageOfVeryManyItems` is expected to fail. The message that is passed stays buffered.

**Test.** `TestOneItemsQueuedResultDoesNotPassAnothersMessage` in `internal/shard/order_of_items_test.go` fails without the fix.

**Cost.** While the shard of such a wait's key is down, the resumed instance's other items wait too.
