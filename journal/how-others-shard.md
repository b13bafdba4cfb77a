# How production engines shard journals and timers

Date: 2027-01-01
Status: current

## Problem

Three things break workflow engines at Kestrel's size: two million timers due at once, one signal to
500,000 instances, and a retry that stores a batch twice. Before designing for them we read how
others do it. This is desk research from their documents and issue trackers; only the last table was
measured.

| engine | journal | timers | broadcast | retried start |
|---|---|---|---|---|
| Temporal | a fixed number of history shards over an external database, one write in flight for each | a queue by due time in each shard, read 100 at a time | none; a batch job, 50 instances a second by default | deduplicated by workflow id |
| Camunda 8 | a Raft log and RocksDB for each partition | an index by deadline; looping over all that were due once froze a partition (camunda#9238) | sent to every partition, and triggered in one batch, which 70,000 subscribers overflowed (camunda#16301) | round-robin, so a retry may land elsewhere (camunda#17333) |
| Restate | a replicated log and RocksDB for each partition, 24 by default, fixed | an index in the partition, the nearest in memory | none | the idempotency key picks the partition |
| Flowable, Camunda 7 | one SQL database | every node polls one table | one transaction | none |

On four cores and a lighter form of our main job:

| | shipments a second per core | CPU for each |
|---|---|---|
| Temporal 1.31 on PostgreSQL, no replica | 25 | 40 ms |
| Flowable 7.2 on PostgreSQL, no replica | 63 | 15 ms |
| Restate 1.7, three nodes | 200 | 5 ms |

## What we took

- The client's id picks the shard, and the record of that id is in the same commit as its effect.
- Journal, timers, subscriptions and outbox of an instance are on one shard.
- Timers are an index by due time that the leader sleeps on.

## What we avoid

Each of the known failures is a loop whose length a user chooses, or a place that everything passes.

- No command's work depends on how many timers are due or instances subscribed. Both go in logged,
  bounded batches.
- A signal goes to the shards that asked for it, not to all.
- There is no database, matching service or controller under the shards.
- Views read their own table, so they neither pin the log nor throttle writes.
- Keys carry a slot, not a shard number, so the number of shards need not be for ever.
