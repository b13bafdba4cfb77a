# old-instances-lack-data

**Found by** reading [the design of compensation's snapshots](../2027-01-08-compensation-snapshots.md).

**How it shows.** A subprocess with the local variable `hotel` completes under `55b86ba7`. After the upgrade, its compensation handler sees no such variable.

**Cause.** The completion's event says whether the variables are kept, and that release's never do.

**Attempt** (83bcab96, undone by the next commit). The fold kept the variables whatever the event said. The handler then saw them, and the frozen corpus of old instances passed.
But completions with variables are compensated after those without. So an instance that the first release had already compensated, with one activity before the subprocess,
no longer folded, and its shard stopped after the upgrade. The script now has such an instance too.

**Narrowed.** The fold now keeps those variables beside the counted completions, without changing their order (`process/compensation_v1.go`). Snapshots have a new mark for them.

**What was left.** An instance whose journal passed 16 KiB under an earlier release was loaded from a snapshot that lacks them. The facts are still in its journal, but a step may not replay a journal of any length.
The same holds for an event subprocess that completed under an earlier release, which dropped its completions. Without a snapshot or a bookmark, the fold now keeps those aside, up to 1 MiB a scope, and the next throw takes them back by an event of its own (`process/compensation_v2.go`). So the compensations in old journals fold as they did. A migration under an earlier release loses them too, because its event names no target for their activities.

**Mended.** A snapshot is only a cache, so one from before format 4, of a model with compensation, is folded anew from the journal in slices before its family does anything else (`shard/instances/refold.go`).
An old migration carries dropped completions over by element id. See [the decision](../2027-01-10-suspension-without-a-queue.md#old-instances).

**The export's wrong variable** had another cause. The first release could give a message back to the front of the inbox (`MESSAGE_RETURNED`), and `millrace_variables` paired the nth `MESSAGE_CONSUMED` with the nth arrival all the same.
Two instances of the frozen corpus have such a return. The view now follows it, which also mends the rows that are exported already. Attaching the variables in the feed would not have, and would need a replay for each such event. `TestPostgresFoldsAMessageThatTheFirstReleaseReturned` shows it.

**Tests.** In `e2e/testdata/upgrade`: `old_instances_lack_data.py` and `old_subprocess_lacks_variables.py` for the first, and `old_event_subprocess_uncompensated.py`, `old_event_subprocess_dropped.py` and `old_event_subprocess_migrated.py` for the second.
