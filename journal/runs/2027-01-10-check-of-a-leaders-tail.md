# A check of the later removal of a leader's entries, and a review of ten commits

An independent check of `48a2538c`. It found no loss and no wrong answer, and changed no code.

## A former leader's entries

**On real nodes**, the nine cases that first showed the [four bugs](../2027-01-10-a-leaders-own-tail.md) each held in one run. They cover the catalog, a definition's key, a job's key,
a message, a signal, a watcher and the feed, and the feed again with a paused leader and with wiped peers.

Three nodes then took starts for 110 s, while one at a time was cut off or paused for 0.8 to 4 s. In 29 faults, replicas removed entries 12 times.
All 14,045 acknowledged instances were there with their own variables, no key came twice, and no node exited.

**By reading**, the wait makes no removal unsafe:

- An acknowledgement counts as a promise when Raft hands it to the log, before it is sent. So does a request for votes, which matters now that a replica may campaign with such entries.
- Snapshots and write sets cover only committed entries, and the removal stops at the commit index.
- A tick removes entries only while Raft has nothing ready and holds none in memory, so Raft and the log agree on the end.

**In the simulation**, the two tests of a leader that was cut off pass, as does that of the slow link. `TestAFenceLastsWhenItsHolderStepsDown` passes, and still fails without `8d933b88`.

**The price** is a longer time in which a leader that crashes keeps its entries: 2 s after the cut, instead of 0.8 to 1.6 s. After a pause, those 2 s begin anew if the node reads frames that had waited.

## Commits that were only read

`0b6b4fb8`, `02a40bcd`, `08815e67`, `c2a1a424`, `a91387de`, `1ee15529`, `261ddb73`, `8d933b88`, `e7abf1e7` and `597ea688` showed no loss and no wrong answer beyond what their own records state.

## Changed tests

| Test | Verdict |
|---|---|
| Two in `admission_test.go` | Stricter. A silent shard alone kept a document from being called missing, so they did not reach the votes. Another test still silences the shard. |
| `erasure_markers_test.go` | As strict as the behaviour allows. It expects an exact set of markers in the backup, and none of the erased ones in the API. The thrown signal has a marker of its own, so it cannot hide a start's variables. It does not show that the listed copies go in the end. |
| `must` in the tests of replay | It weakens no assertion on replay, and repeats only a request that was refused. It is wider than its reason, since it repeats any request with `RESOURCE_EXHAUSTED`, and not only a start. |
| `TestASortedPageAtAnyOffsetIsThatOfAPlainSort` | The data, offsets and assertions are the same. Its clock stands still, so it cannot notice a search that has become too slow for its deadline. |
| `TestANewLeaderOffersNothingUntilItHasTheLeases` | As strict. It follows the new rule that the node repeats the call. |
| `TestAFileIsFoundAlthoughThePooledConnectionsAreDead` | Stricter, since it counts the requests on dead connections. |

## Leads

None of these was tried.

- The revocation of a stored lease lives only in the memory of the node that fetched the job. If that node dies, the job may stay leased until its timeout.
- A node's start now looks for a promotion and for its own removal even if the first look fails, so storage that hangs may delay it twice.
- The runs had no arbiter, no stalled disk and no snapshot during a removal.
