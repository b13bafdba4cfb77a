# Merging shards

Date: 2027-01-10
Status: a proposal. Only the model of the hand-over exists.

## The problem

Shards only split. Growing by one node at a time leaves three or four for each core, a cluster that shrinks keeps all that it had, and each [weighing](2027-01-10-weighed-cells.md) may add some.
Because splits are permanent, the planner also tolerates shares that are 15% too large.

Three nodes of one core each ran 5,000 shipments a second for 10 s, alternately with 3 shards and with 12. The second kind was founded with `--cores 4` and restarted with one.

| Shards for each core | Processor time for a shipment, µs | A publication's median, ms | Its p99, ms |
|---|---|---|---|
| 1 | 378, 436, 374 | 23, 22, 20 | 56, 48, 55 |
| 4 | 447, 466, 463 | 31, 30, 33 | 58, 69, 62 |

So merging would give such a cluster back 6 to 19% of its processor time, and about a third of its median.

## Why a merge is not a split in reverse

A split copies one history to two heirs. Every counter that they carry on still means the same in both, so cursors, positions and serials stay valid for free.
A merge joins two histories whose counters overlap. Three kinds of state are affected.

| State | Tables | In a merge |
|---|---|---|
| It belongs to a slot | instances, families, holds, request ids, mailboxes, timers, jobs, directories, and most envelopes | The union has no collisions. |
| It follows the catalog | models, bindings, start events, settings, accepted losses | It is equal once both parents have logged the same versions. Models and bindings are caches, and are united. |
| It belongs to the shard's own history | the change log, sweeps, tasks, segments, seen and retained signals, interests, fan-outs, parts of batch operations | Keys collide, or equal keys mean different things. |

## The options

All were judged on paper.

| | Against it |
|---|---|
| Let small shards die out | A key's slot is a hash, or is in the key. No slot ever falls idle. |
| Move slots one by one through the receiver's log | It needs all the rules below for each slot, and a shard whose range changes while it runs. |
| One Raft group with two unchanged shards in it, each with its own store | It reuses the fork and changes no rule, so it is the safest. But a node already shares its log and frames among its groups. Stores, commits and the answers to searches would stay as many, and snapshots, write sets and backups would all need several stores. |
| Unite only the two halves of one split | Their histories have diverged just as much after a day. |
| Rewrite both parents' rows into one history while they are sealed | The pause grows with the data, and every cursor that a client holds would be void. |
| **Unite the slots' rows, and keep the right parent's history beside the left one's until it expires** | The readers of that history must know of **ancestors**. |

## The hand-over

Ordinary moves first bring both parents to the same three nodes. A merge then copies nothing, and needs no observer. Lanes do not matter, since forks already cross them.

The difficulty is that a seal is final, and two logs must both seal. If one sealed and the other gave up, slots would be left without a group. So one log decides, and the other has a way out that exists already.

1. The catalog announces the merge with two successors: the merged group, and a **fallback** with the slots of the right parent alone. Both are founded empty, as today.
2. The right parent logs a seal, or that it abandons the merge. The first decision counts.
3. The left parent's leader proposes its own seal only after its node has applied that one. It abandons the merge if that takes over a second. Again the first decision counts.
4. A node that has applied both seals forks both stores into the merged group. One that has applied the right parent's seal and the left one's refusal forks the right parent into the fallback, which is a plain move.
5. The catalog closes the move when one successor has a leader, or when the **right** parent has abandoned it. Until then neither parent is deleted or moved.

`internal/testing/models/merges` visits all 232,628 states of this, with proposals that arrive at any later time, nodes that lag, and one lost disk. No slot has two owners or none, and no successor lacks a write.
Each of five changes breaks that: sealing independently, falling back after a timeout, merging on one seal, letting a later decision count, and closing the move when the left parent abandons it. The last is what `endMove` would do today.
The model takes each log to be linearizable, and knows nothing of rows or of the proof of a disk.

The pause of the right parent's slots is two commits, a fork and an election. It is longer if the left parent loses its leader in between, so timers there are at risk for two elections instead of one.

**A seal counts only if the shard is quiet,** which every replica judges alike from the rows. Otherwise it is a refusal. Quiet means no open fan-out, no interest or result of a fan-out in the outbox, no unfinished batch operation, no repair after a loss
or an upgrade, no purge of inherited segments, no part of a backup owed, and no ancestor left from an earlier merge. The left seal names the right parent's catalog versions, settings and latest barriers, and counts only if its own are the same.
A shard that is never quiet is never merged, which costs only speed.

## The rows

The left parent's store is forked as today. The right one's files are linked beside it as a second, read-only layer, which a local task copies over and then drops. That mirrors `Confine` and `Purge`. Each layer hides the rows outside its own parent's slots,
because a parent may still have stale copies of the other's rows from an earlier split. **Without that, a merge would bring back deleted instances.** Snapshots and backups export the union.

| Subject | Rule |
|---|---|
| Keys | The block and the serial go on from the greater of the two. Keys that exist differ in their slots, so none is used again, and a new one is younger than all. |
| Time | Both bounds are the greater of the two, and so are `closed_through` and the other marks that only rise. Floors are the lesser. `unmarked_until` is the greater too, or the message ids of earlier releases would no longer be found. |
| Request ids | They are rows of a slot, and need nothing. The merged group has a new id, so its windows of attempts are new, as after a split. |
| Envelopes | Rows of the outbox are united, and the new leader sends them all. One between the two parents becomes local, and is harmless twice. A confirmation names a row and its serial, which are unchanged. |
| Leases | The merged group inherits from two `LeaseHandoff`s. |
| Sweeps and tasks | Both parents may have the same inherited row, and one may have run its items already. So each row is read with its parent's slots, and the right one's keys get a bit that keeps them apart. |
| Segments | Their numbers are times, and can be equal. The right parent's get the same bit, and a locator's slot says which to read. |
| Seen signals | One parent may have had a signal that is still on its way to the other. The row must therefore name the slots that have had it, and a fan-out must be limited to the rest. With a plain union, the other half **would never get the signal**. |
| Retained signals | Both parents may keep one signal under different serials, so a late wait could collect it twice. Each row is read with its parent's slots, for the hour that it lasts. |
| Interests | A name that only one parent had is registered for only that half. The merged shard registers every name again with a higher epoch, and a new wait is pending until then. |
| The change log | The merged group counts on from above both parents. An ancestor records the right parent's slots, its last number and its setbacks, and its rows stay readable until they are trimmed. |
| Cursors and positions | A number never falls for any slot. A cursor that is below the merge reads the log of the parent that had its first slot, gets a `rest` at that parent's border, and skips to the merge at that log's end. So every old cursor stays valid, and the format does not change. |
| Views | They are rebuilt from the journals, and the shard is missing from searches meanwhile. A merge should wait until both views are current, and unite the indexes instead, if that gap is too long. |
| Backups and points | Neither parent seals while it owes a part, as today. The merged group's first point has all its rows, since a chain has one parent. A round must not mix a parent's part with the merged group's, so one that spans a merge is begun again. |

**Callers assume that shards only split.** A gathering, `askOwners`, the gaps of a search's cursor and the spans of a broadcast all handle a shard that answers for fewer slots than they asked about. One that answers for more would be counted twice.
So every read must carry its range of slots, and a shard must answer for just that. Counts and statistics are sums that cannot be divided, so there the caller has to drop the overlapping answers and ask again.

## The order of work

1. Reads that carry their slots, and seen signals with spans. Both can land without a merge.
2. The union of rows, under the storm of `shard/splitting_test.go`, with a rule for each table beside `tableOwners`.
3. Ancestors in the feed, and the second layer of the store.
4. The hand-over and the planner. It would merge neighbours whose union is no larger than a fair shard, and only when nothing else is to be moved.
5. A fault in the simulation and in `verify` that shrinks the cluster until shards merge, and strikes between the two seals.

We did not begin. It touches the store, the signals, the feed and every gathering, and each of those can lose data or answer wrongly without any error.
