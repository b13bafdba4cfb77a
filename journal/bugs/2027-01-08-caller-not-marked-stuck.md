# A caller's `hasIncident` is false while its child is stuck

**How it showed.** A search for the instances of a process with `hasIncident` finds none of those that wait for a child with an incident. The caller's incident search and its incident resolution do cover the child.

**Cause.** `hasIncident` is folded from the instance's own journal, and a child tells its parent only that it has started, thrown or ended.

**Fix.** A child reports each change of its `hasIncident` to its parent, which journals a note and so may report in turn (`internal/shard/call_incidents.go`).
An instance without incidents pays one comparison a step, and a child with a thousand incidents sends one report. No reply waits for a report, so a job's failure needs no other shard.
Reports can overtake each other, and the outbox replaces an unsent one. So "cleared" can arrive before a "raised" that it has replaced, and the parent keeps the latest serial in a row even when it journals nothing.
Incidents from before the upgrade are reported by a background walk over the rows of the calls, and after an accepted loss every running child reports again.

**Options that lost.** Asking the children's shards at each read would make the read of one instance depend on other shards, and the index could not do the same.
A mark outside the journal would change a view without changing its version.

**A trap.** A batch that resolves incidents selected by `hasIncident`, and would have counted each marked caller as resolved. It now asks for an incident of the instance's own, and the index keeps the two apart.

**Tests.** `internal/shard/call_incidents_test.go`, and `TestACallerIsMarkedWithTheIncidentsOfItsChildren` in `e2e/call_trees_test.go`.
