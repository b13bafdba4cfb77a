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

[Performance](../docs/performance.md#backups) has the figures. In a profile of one node at 1,500 shipments a second, a point took
2.1% of the CPU time on the archive loop and 0.4% in uploads. Half of that was reading the large rows back from Pebble. The lists
themselves, and the copy of the memory at each barrier, were too small to show.

That profile misled. With 2 million residents a node and 7,000 shipments a second, a point a minute cost 5.5% of the CPU time, but
raised the p99 from 60 ms to 181 ms, because all of it came at once on every node. Two changes followed, and neither has been measured
yet. A barrier now begins a checkpoint, whose frozen rows need no copy. And a busy node paces its uploads as it does its checkpoints.
If that is not enough, only leaders need capture their rows for a point, at the price of a failed point at each change of leader.
