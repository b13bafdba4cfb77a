# Two inputs that 41c8fb7b had queued went wrong after the upgrade

**Found by** the independent check of the core at 954f2048.

**How it showed.** An error for a listener's job raised an incident that no resolution ended. And an instance that a queued result ended had only those variables of a later queued write that existed already.

**Cause.** This release queues neither input. It kept the error like a result that may fit later, and took the write for one that had already been made.

**Fix.** That error lapses, as it did under 41c8fb7b. An instance that ends gets the write's new variables too.

**Tests.** `internal/shard/version2_backlog_test.go`.

**Cost.** None.
