# Giving a shipment less to do

Date: 2027-01-10
Status: current. It continues [the cost of a shipment](2027-01-10-cost-of-a-shipment.md).

## Problem

A shipment took 1 to 2% more CPU time than on `a46fcb10`, and the goals need 15% less. The profile is flat, so we counted what a shipment causes and looked for whole items to remove.
**We found none that is worth more than about 1% and leaves the promises as they are.** One change was kept, which gains about half a percent.

## Method

Neither machine has hardware counters. The *busy* one had a load of 50 to 120 on 32 cores, and its host withheld up to a third of the time. The *quiet* one was a virtual machine with 32 cores of an AMD EPYC and one disk, which did nothing else.

| Measure on the busy machine | Takes | Resolves |
|---|---|---|
| `BenchmarkShipment` of `shard`, with the builds at the same time on one core | 30 s | 0.5% of the shard's time |
| Three builds as the three nodes of one cluster, which change places between runs | 25 s | 1% of a node, if the builds have the same rules |
| Two clusters at the same time on the same cores, as in `scripts/bench-pair.sh` | 25 s | 2% in all. One `perf` profile of both resolves 0.4% in a part. |

## What one shipment causes

These were counted on three one-core nodes at 7,500 a second, and the rows at 1,500. The writes on followers and the division of the bytes are from earlier entries, and the least is argued.

| | Now | The least with these promises | Why it is not less |
|---|---|---|---|
| Routed calls | 5.3 | 5 | Three writes and two reads. Envelopes and polls come in batches. |
| Envelopes, each with an ack and a logged confirmation | 2.0, and 3 among many shards | The same | Without the third, [a message can reach two instances](2027-01-08-fewer-things.md#the-answer-to-an-offer-in-its-receipt). |
| Steps; loads of the instance | 5; 7 | 5; 0 | Keeping instances decoded lost twice. |
| Reads of rows on the leader, and those that find nothing | 31; 15 | 17; 3 | The other misses ask small tables whether anything unusual is under way. They take 1.5 µs. |
| Writes on the leader | 28 | 28 | 5 of the journal, 6 of the message, its buffer and the start, 4 of timers, 2 each of the job and the signal subscription, and 9 of the outbox, barriers, the call tree and the change log. |
| Writes on each follower | 16.5 | 4 | Without the rows of timers and subscriptions, a new leader would have to read every instance. Most others cancel within a write set. |
| Rows that reach a table | 4 | 4 | The journal, the start, the message and its buffer. The rest are deleted in memory, or are [retained](2027-01-08-carried-rows.md) over a checkpoint. |
| Bytes written, on three disks | 9.3 to 9.9 KB | 7 | About 4 of log, 3.5 of tables, 1.7 of retained rows, and the commit records. Fewer retained rows need rarer checkpoints, which lengthen a restart. |
| Bytes between nodes | 8.4 KB | 5.4 | [Packing](2027-01-10-smaller-write-sets.md) costs more than it saves here. |
| Batches of the log, with three syncs each; frames | 0.08; 0.38 | | They follow the rounds, which a fuller node makes fewer of. |
| Reads and writes by system calls | 2.3 | | Likewise. |
| Allocations | 170; 30 KB | None | Allocating and collecting take 7%, and no caller has over 0.25%. |

By the profiles, removing the whole of an item would save at most this much of a node.

| Item | Share | Verdict |
|---|---|---|
| The part of a call that a batch would share | 5% with three shards, and less with more | Not built. Doubt and retries would be those of a batch, and at 400 nodes a batch has one call. |
| Loads of instances | 4% | Lost before. |
| Compressing checkpoints | 2% | It would write a fifth more, and large nodes wait for the disk already. |
| Rows of the outbox, barriers and call trees | 2% | They are what survives a failover. |
| The checksum of a row's kept bytes in a write set | 1% | It finds replicas that differ. |
| Describing a job at its commit | 0.7% | Not built. |
| Go's poller, which also hears of each request that an event loop reads | 2.5% through REST | Not built. A socket cannot leave it without being closed, and each poll for jobs would bring it back. |

## The changes

Times are µs of 220, from a profile of each pair, at about 3,000 shipments a second for each cluster.

| Change | Result | Verdict |
|---|---|---|
| **The commands of one flow lie together in an entry.** Fair queueing had interleaved starts, results and publications, which each run other code. | Requests took 22.8, 20.9 and 19.5 instead of 23.2, 21.8 and 21.8. In the first pair the new build also completed 8% more. The totals cannot tell it from noise. | Kept. We had hoped for a tenth of all applying. |
| Fetching ahead the rows of the next 24 commands and reads, and the slots of four small tables | Finding rows fell by 1.4 and 1.0, and the hints took 1.2 each time. | Lost, as twice before. See "Fetch the rows of the next commands and reads ahead of their use". |
| Both commit records in one wait, without a turn on the core between them | In three runs, a node's batches took 3% more, 1% less and 5% less time, and its CPU time was within 1.4%. | Lost. See "Write both commit records in one wait, and let their thread go first". |
| The same, and their thread goes first when the disk wakes it | Batches took 1.1 to 2.4 ms less, or 15 to 19%, for 1.3 to 3% more CPU time. | Lost. A shorter batch interval makes the same trade. |
| Huge pages for the program's text | The kernel had mapped it so already. | |

**A wrong guess** was that misses of the cache are few and large. Even a table of a few KiB costs 130 to 300 ns a look-up, presumably because a round passes several MB through a cache of one.
So the cost is spread over everything that a round touches, and a hint costs about what it saves.

**Priorities, job limits, documents and arbiters** together cost 3.3, 1.2 and 2.4% in three pairs (`eb22cf59` and `44116bf2`), which is at the limit of what such pairs resolve. In `BenchmarkShipment` they cost 0.5 to 1.3% of the shard's time.
In one profile, leasing rose by 0.2% of a node, the arbiter's code took 0.01%, and that of documents did not show. So we saw none of them cost 1%, but they were not timed one by one.

## Where the time goes

This is the full job on the quiet machine, with 12,000 a second offered for 100 s, which is beyond its limit. Two smaller clusters ran on other cores meanwhile. It started 11,200 a second at 230 µs, against the estimated floor of 130.
In the 40 s that were profiled, a publication took 44 ms at the median and 567 at p99. The table has the shares of all three cores.

| | At any time | During the slowest 1% of publications |
|---|---|---|
| Applying commands, reads and leases | 38% | 40% |
| Raft, the mesh, the router and TCP | 18% | 19% |
| Checkpoints | 9% | 12% |
| The gateway | 8% | 9% |
| Write sets; views | 5%; 2% | 6%; 1% |
| The log's writes and syncs | 4% | 4% |
| Collections, audits and comparisons | 1% | 0.5% |
| Withheld by the host | 0.4% | 0.3% |
| Idle | 14% | 7% |

**The slowest requests waited for a core, and not for the disk or a collection.** In the two stretches that we drew, one node was hardly ever idle. Once all three wrote checkpoints, and once two nodes were full while the third was a third idle.
So a cluster ends when its slowest core is full, at a mean of about 85%.

## Against `a46fcb10`

### Three nodes of one core

On the busy machine, `scripts/bench-pair.sh` ran both builds with their profiles, at 3,000 a second each. `a46fcb10` took 530, 542 and 510 µs, and this version 514, 522 and 508. No answer was wrong.
That is 0.4 to 3.7% less. It has the other changes of the day too, such as those to the store.

On the quiet machine, both ran the full job at the goal's 10,800 a second, for two minutes with 200,000 residents a node. They ran at the same time on different cores, shared the disk, and changed cores for the second pair.
About 618,000 journals of each run were read back, and no answer was wrong.

| Pair | `a46fcb10`: µs; p99 in ms; refused | `8e5a0d14` |
|---|---|---|
| First | 240; 308; 2.0% | 237; 329; 1.0% |
| Second | 223; 129; none | **221; 99; none** |

**So this version is about 1% cheaper, and kept the limits at 3,600 a core in one run of two, by a millisecond. The goal is not shown to hold.** We do not know why the first pair was 7% dearer for both.

The goals through Zeebe's protocol and REST are missed. Offered their 8,700 and 6,600 a second for 45 s beside the run at 12,000, the nodes were 90% busy and started 5,200 and 5,300, at 519 and 504 µs.
Their generators were 85 to 88% busy too, and `a46fcb10` was not run so. Clients' sockets took 10% and 19% of the nodes, nearly all in the kernel, and the gateways and the frontend another 18% and 19%.

### Three nodes of eight cores

The two builds ran in turn on the quiet machine, with 66,000 offered for 33 s and 10,000 residents a node. The figures are from the twelfth second on, except for the p99. No answer was wrong, but the journals were not read back.

| Data on | `a46fcb10`: started a second; µs; p99 in ms | `a75db25b` |
|---|---|---|
| The one disk | 38,800; 361; 1,973 | 60,300; 320; 1,124 |
| The same | 36,600; 323; 2,177 | 49,100; 322; 1,375 |
| Memory (`/dev/shm`) | 61,000; 300; 332 | **66,000; 297; 71** |

**So this version is the faster one there,** which the [earlier pairs](2027-01-10-lanes.md#old-and-new-in-turn) had left in doubt. On the disk, both lose their rate after some 20 s at 500 to 640 MB/s, and the cores then wait for it.
That disk takes 1.4 to 1.7 GB/s for a second or two. At 2,900 a core, three nodes would ask 650 MB/s of it, and even the least of 7 KB would be 490. They need a disk each.

With the data in memory, `8e5a0d14` took all of the goal's 69,600 a second for 28 s, at 278 µs and with 6.5 of each node's 8 cores. Its p99 of 179 ms missed the limit. The host withheld 63 s of CPU time in that run, and 2 s in the one at 66,000.
