# A backup that uploads only what has changed

Date: 2027-01-08
Status: current

**The problem.** Every backup was full, and added two changes to the catalog for good. So it ran nightly, and the loss of a
region cost up to a day of parcels. A point every minute needs three things: a cheap way to know what has changed, a name for
each point that is not in the catalog, and pruning that cannot break a point whose files are shared.

## What to upload

Only the last option was built. The others were ruled out on paper.

| | why not |
|---|---|
| Pebble's files | Compactions rewrite rows that have not changed, and no two replicas have the same files. A change of leader or a move would upload the whole shard again. |
| The Raft log | A restore would have to run it under the rules that it was written for, and a build runs only its own. The time to restore would grow with the log. |
| Read all rows, and upload the chunks whose hashes are new | It needs no state. But a full backup took 11 µs for each resident, which for 2 million is a third of a core at a point a minute. Tables that are keyed by hash also change in every chunk. |
| The leader keeps its changes in memory | Each restart or change of leader would mean a full upload, and a slow bucket would fill the memory. |
| **Each checkpoint lists the rows that it changes, as rows of the store** | Chosen. |

The lists are durable with the checkpoint, and go along in snapshots and forks, so no restart, move or split needs code of
its own. Small values are in the list, because their keys are scattered. Large rows are keyed by age, and are read back in order.
A successor simply goes on with its parent's chain, and a restore leaves out the other slots' rows.

Three cases would each have lost or resurrected a row, and the store's property test covers them. A row that is inserted and
deleted between two checkpoints leaves no tombstone, although a point in between has it. The same holds for a row that is
carried over a checkpoint. So a barrier takes both flags off the rows in memory. And the purge after a split must not count as
a change, or a split would upload a tombstone for every row of the other half.

## Keeping chains short

A file for each minute would be 10,000 files a week for a restore to merge. Writing everything anew whenever the changes equal the
first file would upload each new shipment three times, and read it twice more. So 32 files are merged into one, and 32 of those
again, from the bucket and not from the node's disk. A chain begins anew only when it is twice the size of the store, and so
mostly garbage. The price is that every 32nd point is late by the time of that merge.

## Points without the catalog

A point's number is its time, and travels in each frame beside the number of the latest full backup. The two could not share a
sequence: a full backup's number is an era and a version of the catalog, with no room between two of them. Its last bit says
"begin anew", which is the only order that a shard ever needs.

The catalog of a point is the version that a linearizable read returns after the reader has heard of the point. Whoever answers
that read has heard too, so each later change reaches a shard after its barrier.

## Pruning

Counting references would need all kept points to be read, and a lock. Instead a point may use an older file only if the points in
between do. Then the oldest kept point alone says which older files are garbage, and any number of pruners may act on any stale
view. A shard keeps that rule by itself until its disks are set back, so the publisher checks it.

At first the publisher refused every older file while no point was whole, since it had no point to check against. So a change of the catalog's
leader during the first point failed the next one too, and had all rows uploaded again. But nothing is pruned before the first point.
That point may now use any file that the publisher finds in the storage. It has to look, since the nodes may have been given separate folders.

The first draft also chained the catalog's files. Two publishers at once could break the rule there, since that chain is in
no log. Those files are now named by their contents, and never pruned.

## Restoring

A restored replica used to load on the node's one background loop, and now does on its own apply loop. Replaying every journal as a check
took 29% of a restore's CPU time, so it is left out for points of the same cluster version. A cluster used to serve its sound
shards while one waited for a damaged file. It now serves nobody until the catalog has heard that all are loaded.

For the feed a restore is one more setback, as after an accepted loss. The export must also take back its own rows, because the
restored cluster gives their versions to other events. It has no commit numbers to go by, so it goes by time, and looks up the
events near the point in their journals.

## What it costs

[A later entry](runs/2027-01-10-figures-of-earlier-builds.md#backups) has the figures. In a profile of one node at 1,500 shipments a second, a point took
2.1% of the CPU time on the archive loop and 0.4% in uploads. Half of that was reading the large rows back from Pebble. The lists
themselves, and the copy of the memory at each barrier, were too small to show.

That profile misled. With 2 million residents a node and 7,000 shipments a second, a point a minute cost 5.5% of the CPU time, but
raised the p99 from 60 ms to 181 ms, because all of it came at once on every node. Two changes followed.
A barrier now begins a checkpoint, whose frozen rows need no copy. And a busy node paces its uploads as it does its checkpoints.

Both were measured together at `7c50cb9a`, on a quiet AMD EPYC with 32 cores. After one `scripts/bench-backups.sh DIR load`, each row
is one `RATE=… scripts/bench-backups.sh DIR compare`, in this order. That restarts both clusters and runs them side by side. No answer was wrong.

| Shipments a second | Limits, with and without backups | CPU time for a shipment | p99 |
|---|---|---|---|
| 8,000 | missed and missed | 529 and 432 µs | 2,144 and 3,400 ms |
| 7,600 | kept and kept | 297 and 293 µs | 76 and 69 ms |
| 7,300 | kept and kept | 314 and 304 µs | 82 and 79 ms |
| 6,935 | kept and kept | 326 and 314 µs | 74 and 63 ms |
| 7,800 | missed and kept | 298 and 286 µs | 121 and 82 ms |
| 7,410 | missed and kept | 319 and 313 µs | 116 and 85 ms |

The first run came straight after the loading, and overloaded both clusters. Each second run had 95% of the rate before it. The best
rates are 2.6% apart, but the last run missed at 95% of a rate that had held, so the goal of 5% is not met reliably. Two idle points took 596 bytes.

The CPU time does not explain the two p99s above 100 ms, and their cause has not been shown. One suspect is a barrier that meets a checkpoint
which is still being written. It cannot begin another, so it still copies the rows in memory. Only leaders need capture their rows for a point, at the
price of a failed point at each change of leader. That has not been tried.

## The stalls

We then sampled one core every millisecond, on a shared machine at 8,000 shipments a second, and read the code for work without pauses.

| Cause | Held the core for | Now |
|---|---|---|
| Each checkpoint made its lists of changes without a pause | 10 to 13 ms, every few seconds | It is paced. A checkpoint's longest stretch was then 5 ms. |
| An upload hashed, signed and sent 8 MiB at once | about 30 ms by calculation, 20 times a point | It hashes as it goes, and pauses for 2 ms after each 256 KiB. That limits one upload to 125 MiB a second. |
| A barrier flagged every row in memory, and copied them all or began a checkpoint of every store | tens of ms by calculation, on all replicas at once | One pass copies and flags them in steps. A write first visits its own row. |
| Uploads shared the checkpoints' pace | A checkpoint waited up to 6.8 s for its writer | They share the pace of compactions, which can wait. |

Only the third had been suspected. The lists had been too small to show in a profile, but they came in one piece. [The pacer changed too](2027-01-08-long-runs.md), and the changes were not timed apart.

These ran on `71a46517` with `PERCENT=95`, in this order. No answer was wrong in those that ended.

| Shipments a second, with and without backups | Limits | CPU time for a shipment | p99 | The host kept the cores waiting for |
|---|---|---|---|---|
| 8,550 and 9,000 | kept and kept | 246 and 230 µs | 45 and 41 ms | 0.4 s |
| 9,690 and 10,200 | neither ended within 250 s | | | 695 s |
| 9,120 and 9,600 | missed and missed | 440 and 398 µs | 943 and 864 ms | 491 s |

Only the first pair says anything about the engine. At 95% of the rate, the cluster with backups used 1.6% more CPU time than the other. **So the spikes did not recur, but the cost is near 5% and may be
a little above.** Neither cluster's score was found.

Six more pairs ran on `49d04d0c`, in this order and on the same growing data. The host withheld next to nothing, and no answer was wrong.

| Shipments a second, with and without backups | Limits | CPU time for a shipment | p99 |
|---|---|---|---|
| 9,500 and 10,000 | kept and kept | 249 and 235 µs | 83 and 75 ms |
| 9,975 and 10,500 | kept and missed | 242 and 227 µs | 95 and 106 ms |
| 9,595 and 10,100 | missed and missed | 248 and 235 µs | 126 and 120 ms |
| 9,215 and 9,700 | missed and missed | 258 and 243 µs | 225 and 234 ms |
| 8,835 and 9,300 | missed and missed | 310 and 278 µs | 304 and 267 ms |
| 8,455 and 8,900 | missed and missed | 1,313 and 1,120 µs | 81 and 341 ms |

Only the second pair brackets a score, and it narrowly supports a cost of at most 5%. Both clusters then got worse at falling rates. The logs were not kept.

## Why those runs got worse

**The last two most likely filled the disk.** That is inferred from sizes. A fresh machine of the same kind had 83 GB free, of which two loaded clusters and the first point take 34.
Each pair adds about 9 GB, so the fifth leaves under 4. Below 8 GiB, stores stop gathering checkpoints, and so merge more. A third of the way into the sixth, the nodes reach their reserve and refuse starts.
That fits its low p99, and its high CPU time for each shipment that was completed.

**The rising p99 of the third and fourth pairs is still unexplained.** These single one-core nodes of `7a2c4e48` did not get worse with time, but their shared machine was too noisy to compare latencies.

| Suspect | Run | CPU time for a shipment |
|---|---|---|
| A growing store | Seven overloaded runs with a restart before each, from 6 to 11.8 million shipments | 170, 151, 146, 150, 147, 125 and 123 µs |
| Merges and collections | Ten overloaded minutes with `--memory 512MiB` | 186 to 214 µs after the first 90 s, without a trend |
| Expiry | 15 minutes at 4,000 a second, with `--retention 2m --dedup-window 2m` | About 172 µs before anything expired, 207 to 219 just after, and 200 to 232 in the last minutes |

The last run refused 3% of its starts, and its messages did not expire. Its answers could not be checked, because the journals had.
The search also found that [filters outgrow their memory](bugs/2027-01-08-filters-outgrow-memory.md), at a size just beyond that of the sixth pair.

## Where the CPU time goes

These are the ranges of three profiles of one node in three, at `7a2c4e48`. They lasted 15 s each, at 4,500 shipments a second with a point every 30 s. So they show the proportions, and not the average cost.
None of these parts has been made cheaper yet.

| Part | Share of the profile |
|---|---|
| Reading, compressing and hashing the changes | 2.5 to 4.1% |
| of which S2 | 1.1 to 1.4% |
| of which MD5 | 0.3 to 1.0% |
| Signing and sending | 0.8 to 1.4% |
| The barrier's pass over the rows in memory | 0.3 to 1.5% |
| The checkpoints' lists | 0.4 to 0.8% |

Over plain HTTP, as here, the client also hashes each part with SHA-256. Over TLS it does not.
