# Long copies, the log that they need, and disks without room

2027-01-10. This decision stands.

## The log

**The problem.** A sender kept its log during a copy and for 10 s more, and then only up to 4 GiB a core. A long copy gathers more, so the new replica lost its entries and copied again.
With that limit scaled down to 512 MiB and a copy four times slower, at 6,000 shipments a second, a shard was installed after 107 s and fetched again 10 s later.
By calculation, default flags reach this above 180 starts a second for each core. For an absent node only 256 MiB were kept, which last 30 s at 6,500 a second.

| Option | Result |
|---|---|
| Never give up a log that is smaller than the stores. | The move finished. But it is a second fixed limit, and knows nothing of the disk. |
| Send Pebble's files, to shorten the copy. | A wiped node took 15 s instead of 21 under load, but 11 s instead of 9 when idle. |
| **Keep it while a replica copies or advances, up to half of the disk's room.** | `TestALongCopyUnderLoadIsMadeOnce` failed before, and has one copy for each shard now. |

On real nodes, with 8 MiB of spare log and the slower copy, the sender kept 262 MB, twice the former limit. The first move finished with one copy, and the second was under way when the run ended after 140 s.
That is one run on cores that were shared with the simulation, at about 2,800 shipments a second, and we did not repeat it on the build before.

The test also showed that a replica which fetches its log over a full link seems to be away now and then. So it keeps its claim through 5 s of silence.
Otherwise, a replica that stores nothing for 15 minutes loses its claim, because a node reads its whole log when it starts. An observer whose source was 400 ms late used to ask another replica,
which had kept nothing for it, and so copied again. It now goes back to its source first. We found that by reading, and it has no test of its own.

**An absent node, and a wrong guess.** We first kept the log for any node that was away for under 15 minutes, if the disk had room. With 1 GB of stores, 45 s away and 6,000 shipments a second, the
node then had over 400 MB of log to run. It judged that too slow, began to copy as well, and was not ready after 75 s. A plain copy of 2 GB had taken 28 s, on a quieter machine.
We then kept it only up to a tenth of the stores. That was taken out too, for the reason below, in "Keep only the spare log for an absent node again", so an absent node has the spare log as before.
To spare every copy, a returning node has to [take write sets](2027-01-10-kept-write-sets.md) instead of running the entries. With those, and a pace for the log, it is kept again.

**What a long log costs.** If a second node fails, the quorum would wait until the first has fetched all of it. So a follower that lacked more than the spare log was fast-forwarded, like one that needs a snapshot.
In a simulation with 60 MB of log and a link of 2 MiB/s, 24 starts took 46 to 48 s without that, 12 to 26 s with it, and 6 to 7 s when no log is kept.
The difference is probably the 8 MiB for each shard that Raft has under way by then: unlike a snapshot, fetching the log is not paced to the link. That must be mended before a log is kept for an absent node.
At first the rule also caught followers that were one large message behind a tiny spare log, and the failures of copies-fill-link rose from 4% to 26%. That may have been chance. The rule remains for slow followers beyond 4 GiB a core, which used to lose their log, and has no test of its own.

## The pace, and repeats

A wiped node's copy was not paced. At 70% of the score it raised the p99 to 1,095 ms and had 13% of the starts refused, against 178 ms and 1% for a move, which is paced.
It now has a move's pace while its shard commits entries, unless a quorum depends on it or it races the log. We have not measured what that gains, and the copy takes longer.

`millrace_snapshot_repeats_total` counts a copy that follows one which did not bring the replica up to date. It showed at once that a replica which was only waiting for its link raced the log with a second copy.
A race now needs an apply loop that has been busy for a second.

**Offers that queue.** On a later build, `go test ./internal/testing/sim -run TestALongCopyUnderLoadIsMadeOnce` failed for 2 seeds of 6, and the fault was the system's. Only the first offer after a
snapshot was answered with the replica's position. Over a full link a second was under way by then, and began a whole needless copy. An offer now says where the leader's log begins,
and a replica that reaches that far always answers with its position. All of 20 seeds pass.

## Disks without room

| Option | Why not |
|---|---|
| Count such a node as silent. | A new node would take its place, and its sound replicas would be given up. |
| A third state of a member in the catalog, with cells formed around it. | Each brief shortage would regroup cells, and so move more data. |
| **The roll call reports it, and other nodes stand in.** | Nothing is logged, and the cell is restored once there is room. |

A stand-in may crowd a zone only for a shard that is short of a replica. See [the bug](bugs/2027-01-09-moves-stick-to-node-without-room.md) for the tests.
