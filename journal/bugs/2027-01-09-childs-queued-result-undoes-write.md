# A child's queued result undoes a write to its parent

**Found by.** The independent check of the core at 4b37015e.

**How it showed.** Both were suspended. The child queued the price 999, an operator set the parent's to 100, and the bill was for 999.

**Cause.** A write was kept only if its own instance had earlier inputs.

**Fix.** It is also kept if a child in its family has.

**Test.** `TestAChildsQueuedResultDoesNotUndoAWriteToItsParent` in `internal/shard/out_of_order_writes_test.go`.

**Cost.** Those writes count towards the 4 MiB of a backlog. A result still comes after the write if the parent is resumed first and alone, or if the child is spread, since it reaches the parent only then.
