# What a step costs above the store

Date: 2027-01-01
Status: current

## Problem

Applying commands was 55% of a node's CPU, with no hot spot. The aim was to halve that. **It was not met:** a replica's
work on a shipment fell by about a sixth, and the whole shipment by 5%. Ten tasks gained 15%, and 10 KB of variables 8%.

## What a shipment does

`BenchmarkShipment` in `shard` carries shipments through three shards. One in three has its mailbox on its own shard.

| for each shipment and replica | |
|---|---|
| commands | 5.1: a start, a result, a message, 2 mails, and a share of `Work` and of confirmations |
| mails | 3, of which 2 leave their shard: the wait has opened, the offer, the wait took it |
| bytes of commands in the log | 1,230 |
| rows | 14 read, 23 written or deleted |
| loads of the instance | 4, and on the leader 3 more for the job and the views |

A cluster's three nodes together made 460 allocations a shipment, and now make 400.

## What was built

**Bookmarks.** A load folded the whole journal, so a model of n tasks folded n² steps. Whenever an instance is one token on a
flow of the process itself, nothing of its past matters but how it started and where its variables lie. The row ends with
the last such moment, and the fold begins there (`process/bookmark.go`). An ended instance has none.
The process tests resume after every step, and require the same snapshot and the same next step as from the whole fold.

A snapshot in every row would serve all models, but would repeat names and keys. A cache of states would not help a
real shipment, whose steps are days apart. Neither was built.

**Messages without decoding.** A publication hands its message to the mailbox instead of reading it back. A delivery is appended to the
encoded row. A confirmation that only deletes its row says so, and the row is not decoded. A command's mailboxes reuse the last one's memory.

**Large variables.** The new `bench large` showed that 10 KB cost as much as at the baseline: 2,246 against 2,240 µs. Anything
over 2 KiB was indexed at each load, and the indexed copies overflowed the cache of instances. Now up to 16 documents and 64 KiB stay as they came, until
they have been read more than 8 times. Chunks are found by look-ups instead of a scan, and a short journal is not cached, however large.

## Numbers

Wall time on this shared machine varied by more than any of these changes: one build took from 31 to 52 µs a shipment. So all the builds ran **at once on
the same core**, on each of eight cores, and their CPU time was compared. That repeats to about 2%. It covers 96,000 shipments, and a quarter of it is the benchmark's own.

| build | user CPU, s | allocations a shipment, with the benchmark's |
|---|---|---|
| before | 4.95 | 177 |
| bookmarks | 4.78 | 171 |
| and messages without decoding | 4.40 | 131 |
| &emsp;with commands decoded in place, not kept | 4.22 | 111 |
| and large variables | 4.32 | 131 |
| &emsp;with mails and requests in reused memory, not kept | 4.24 | 119 |

Two 3-node clusters side by side for 20 s, and again with their cores changed round. One ran `384a697`, the other that with these changes alone.

| | rate | before, µs | after, µs | peak MiB a node |
|---|---|---|---|---|
| `shipments` | 5,000 | 478, 494 | 456, 469 | the same |
| `tasks` | 1,500 | 1,679, 1,649 | 1,423, 1,390 | the same |
| `large` | 1,000 | 2,213, 2,215 | 2,023, 2,031 | 833, 794 before; 566, 539 after |

## What was left out

- **Decoding in place** (vtprotobuf's `unmarshal_unsafe`) adds 37,000 generated lines. Any string that a shard keeps would also
  keep its whole log entry alive, up to 512 KiB, which no bound counts.
- **Reused mails** would be overwritten under anyone who holds one past the commit, for 2%.

These were only weighed on paper:

- **The answer to an offer in the offer's reply.** The instance's shard must remember what the wait took until the mailbox has logged that, and
  so must be told. The word could ride on other mail, but among hundreds of shards a given pair seldom has any.
- **No confirmation of an offer,** since its answer implies one. The offer would lie in the outbox and not be under way, so each reading of a
  backlog would send it again, just when the receiver is behind.
- **Offers and answers without names** would save 65 bytes each, but need a second form for the wait that has gone.

**REST.** At 2,000 shipments a second the door's goroutines took a third of a node's CPU. Three fifths of that is `net/http` and its system calls,
and JSON is 5% of the node. Nothing there was changed but the check of variables, which all doors share, and which now takes eight bytes at a time.
