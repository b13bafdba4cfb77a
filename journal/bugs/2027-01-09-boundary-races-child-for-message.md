# A call's boundary event races its child for one message

**Found by.** The independent check that followed up open leads at `41c8fb7b`.

**How it showed.** On three nodes about half of the parents ignored the boundary event, and on one node none did.

**Cause.** Each process gets an offer of its own, and the family took them as they arrived.

**Fix.** The members of a family take a message in the order of their ages. The mailbox withholds the younger one's offer (`messages/call_tree_order.go`), and the family lets an older member's claim block it.

**Test.** `TestAParentTakesAMessageBeforeItsChild` in `internal/shard/preemption_test.go`.

**Cost.** A message for two members takes two round trips.
