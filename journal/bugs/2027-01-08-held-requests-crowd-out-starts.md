# Requests that wait for a dead shard get starts on live shards refused

**How it showed.** In the simulation, 45 instances on live shards each had a wait whose mailbox was on a shard without a majority. One node took a publication of 1 MB for each. It then refused a start on a live shard, which breaks P9.

**Cause.** Such a publication is stored and queued, and its reply waits until its deadline. The node keeps its body all that time, in order to repeat it, and counts it towards the load at which starts are refused.

**Fix.** A shard answers "not yet" to a held request every two seconds. The node then moves the request to a load of its own, which no other request is judged by, and asks again.
If that load is full, the request stays where it was, so that new requests are refused before they are stored, starts first. No write ends before its deadline for lack of room.

| Design | The start beside a dead shard | Answers of 504 with no fault, to [150 messages of 1 MB](2027-01-02-outbox-window-stalls.md) and to 400 of 500 KB | The node's peak memory in those runs |
|---|---|---|---|
| One load for all writes | refused | 0 and 0 | 715 and 824 MiB |
| The first fix: answer "unknown" to a held write if 20 MB are under way | accepted | 24 and 44 | 757 and 835 MiB |
| **Count held writes apart** | accepted | 0 and 0 | 695 and 903 MiB |

These are single runs of three nodes on four busy cores. The first fix took a hold of two seconds for the sign of a dead shard, but a queue of large offers takes as long.
Dropping the body of a stored write was not built. A new leader may have to be asked, and "not yet" also answers a command that was put off, so it needs a new kind of reply and a command that repeats a request by its id alone.

**Cost.** A node may keep 200 MB of writes instead of 100, within the gateway's bound of 3/32 of `--memory`. A held write is logged again every two seconds until its deadline.
More than 20 MB a second of such writes still gets starts refused, as it would if their own shard took two seconds. Below about 1.5 GiB of `--memory`, the gateway's bound comes first, at a lower rate.

**Test.** `TestRequestsThatWaitForADeadShardCrowdOutNoOtherRequest` in `internal/testing/sim` fails with the first design, and `TestAFullNodeAcknowledgesTheWritesWhoseHoldsEndInTime` with the second.
`TestHeldWritesAreBoundedByRefusingNewOnes` in `internal/frontend` checks the bounds.
