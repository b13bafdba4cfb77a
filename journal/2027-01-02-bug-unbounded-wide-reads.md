# Some requests read the whole of a wide instance, and the memory budget is no hard limit

**How it showed.** A message to the key of an instance with 4,000 waits costs four times as much as with 1,000. The same is true of a read of its elements, a modification, a migration and a signal.

**Cause.** A wide instance's pages are found by item. These requests look for a name or an element, for which there is no index. Queues to other nodes, and one log entry, have bounds that do not shrink with the memory budget.

**Still open.** No fix has been tried yet. The limit on an instance's active elements bounds the cost.

**Test.** `TestAMessageToAnInstancesKeyCostsTheSameAtAnyWidth` in `internal/shard/known_issues_test.go` is expected to fail.
