# A caller's `hasIncident` is false while its child is stuck

**How it showed.** A search for the instances of a process with `hasIncident` finds none of those that wait for a child with an incident. The caller's incident search and its incident resolution do cover the child.

**Cause.** `hasIncident` is folded from the instance's own journal, and a child tells its parent only that it has started, thrown or ended.

**Still open.** Asking the children's shards at each read would make the read of one instance depend on other shards, and a batch operation could not do the same.
The child should tell its parent when its first incident is raised and its last is resolved. Until then, `millrace instances --process P --incident` says so when called instances have incidents.

**Test.** `TestACallerIsMarkedWithTheIncidentsOfItsChildren` in `e2e/call_trees_test.go` is expected to fail.
