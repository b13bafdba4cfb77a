# busy-instance-refuses-sort

- **Found by** reading the fix of [sorted-search-ahead-of-position](2027-01-09-sorted-search-ahead-of-position.md), whose cost it is.
- **How it shows.** A sorted search gets 413 while an instance with a journal of over 4 MiB is written quickly.
- **Cause.** An instance that has changed since the answer's position is taken back to that. Behind its latest snapshot, that needs a replay of the whole journal, which is refused. The gateway gives up after three tries.
- **Narrowed.** An instance is no longer taken back if its process, version, tenant, key, business id or tags rule it out. Before, it refused the sorted searches of every process.
- **Still open** for an instance that may match. The replay would have to go on over several steps of the search, which bounds no answer's time, or the shard would have to keep former snapshots.
- **Tests.** `TestABusyInstanceThatCannotMatchDoesNotCutAnAnswerShort`. `TestABusyInstanceThatMatchesDoesNotCutAnAnswerShort` is expected to fail.
