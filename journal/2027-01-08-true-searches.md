# Finding children on any shard, and an audit of every field and filter

## Children (child-incident-unseen)

**Problem.** A parent's incidents left out its children's, and a business id did not find a child, because it leads to one shard and the child may be on any.

**Options.** Walking down the parents' waits takes a read for each instance, and misses children that have ended. Asking all shards for every business id would make the commonest look-up cost a unit on each.
We gave a child's index entry a term for its root and one for its business id. The node asks the root's shard first, and the others only if the root's model has a call activity. Instances without calls pay nothing.
The first version gathered the children for a look-up, and fell back to a full scan beyond 256 pages. Making the terms one more clause of the ordinary index search removed that bound and half of the code.
The cost of the two terms for each child has not been measured.

A child in the middle of a tree has no term, so its descendants are listed level by level, up to 900. `hasIncident` [is reported upwards](bugs/2027-01-08-caller-not-marked-stuck.md).

## The audit (false-empty-searches)

We read each member that was a constant, a null or a copy against the documentation in Camunda's Python client. `TestEveryItemHasItsOwnKeyAndIsFoundByEachValueThatItShows` now filters each kind of search by every value that its items show.

| Was | Is |
|---|---|
| The process's id as its name, and no version tag | Both come from the model. The catalog reads the name of an old definition from its file. |
| `completed: 0` in a definition's statistics | Counted by replaying journals, or refused beyond about 10,000 instances on a shard. Counters would have added a term for each finished element to every index entry, on the path of every write. |
| `hasMultipleVersions` only for versions with active instances | It counts those that are deployed. |
| No worker, deadline, form key of a listener, root key or tool properties | They are filled in. |
| One key for several subscriptions or evaluations | [Each has its own](2027-01-08-element-keys.md). |
| Nothing found for `endDate` with an error, a misspelled type, `PROCESS` or `TIMED_OUT` | Refused with a remedy. |
| Nothing found for `isLatestVersion: false`, `EVENT_SUB_PROCESS`, or a pattern beyond 10,000 bytes | Found. |

These constants stay, because stock clients require the members and Millrace has no such thing: the keys of an evaluation that is not stored, a correlation's `partitionId`, a job's `priority`, `actorType` and `startCursor`.

## The documents' caveats

Rereading those of `55b86ba7` found four that hid a wrong result and are mended: DMN's types, children and business ids, long values under a pattern, and `batch create resolve --error`, which resolved other incidents too.
One [was mended later](bugs/2027-01-08-resent-cancellation-skips-listeners.md). We left three as they are. The Java client's empty list cannot be told from no list.
Resuming a process with its instances is asked to resume them all. A search of variables shows ended scopes only on request, so that it shows what an instance has now.
