# Stores that grow without getting slower

Date: 2027-01-01
Status: current

## Problem

Two-minute holds missed the p99 near their end, and ten million residents cost 45% of the score. A hold of 5,500 shipments a second on 3
nodes was profiled with 1.5 million instances stored. Storage was 39% of a node's CPU: 12% in look-ups that found nothing on the disk,
13% in the overlay, 6% in checkpoints, 4% in compactions and 3% in the log. A trace of each checkpoint and compaction beside each quarter
second's slowest request showed the rest. All of a node's stores compact in the same few seconds, since they fill at the same rate. The core then
has nothing to spare, and those seconds hold most of the slow requests.

All figures are from a 2.3 GHz Xeon that others kept busy, so only runs made side by side are compared.

## Look-ups that find nothing

Pebble has a filter for each file. What costs is the way to it: with random keys every level moves to another file, opens an iterator
there and searches the block cache.

One filter of our own for a whole store would have to be saved with each checkpoint, resized, and cleared of deleted keys. Instead the
**sieve** keeps a list of Pebble's files and asks their own filters directly. Nothing new is stored, a restart reads nothing, and a list that
a compaction has made stale is still right. The filters have a format of our own, so that a key is hashed once and all the
cache lines are fetched together. They have 16 bits a key instead of 10, since a wrong yes is now the only miss that can wait for the disk.

With the sieve alone, `BenchmarkShipment/hot` fell from 29.6 to 21.3 µs. For a row that is there, Pebble's `Get`, which stops at the
first level that has it, lost to the iterator that we keep open: 43.6 against 36.8 µs for a cold shipment.

Scans had a waste of the same kind. One for due timers opened the disk every time, only to find next week's. It now
takes the end of a known gap as a bound, and seeks only if it gets that far.

## Less compaction

`BenchmarkShipment/hot` now lays its rows out as a shard does. These are 1.7 million shipments, which is one store's share of five million.
Checkpoints write 1,669 B for each.

| | B compacted a shipment |
|---|---|
| before: level 0 merged at 4 deep, a base level of 16 MiB | 1,782 |
| compactions end a file with each table | 1,275, 1,242 |
| that, and a base level of 64 MiB | 1,323 |
| that, and level 0 merged at 8 deep | 1,109 |
| the same with 12 deep, or with 128 MiB, and up to 96 or 64 files in level 0 | 851, 880 |
| 8 deep and 64 MiB, **and no haste over a few tombstones** | **803** |

The last was the surprise. Pebble carries any file that is dense with tombstones to the bottom level at once, if that rewrites less than forty times
its size. The subscriptions that end after each checkpoint are such a file, so all the residents' subscriptions were rewritten every 15 s.
Now a checkpoint shows Pebble its tombstones only if a table has 32,768, as after a storm. Level 0 was made no deeper than 8, because a row that is found pays for each sublevel.

*What failed:* with `--retention 30s`, deleted journals keep their room until 32 files have gathered in level 0, now as before. At 3,000 shipments a
second a node's stores had 1,364 MB after five minutes in the old build. Hurrying the journals' tombstones left that at 1,376, and a file of their own
freed nothing in a test, so neither was kept. At 1,500 a second the stores rose to 1,116 MB in seven and a half minutes, and had 655 two minutes later.

## An even pace

Bulk work used to wait only while the loops were busy, and took the rest of the core from the network and the log. Now a node's
checkpoints and compactions share 15% of its cores, in turns of a millisecond. The share rises to all as rows gather behind a checkpoint
or level 0 deepens, and at once for a move.

Three nodes, 100,000 residents each, 8,500 shipments a second for 85 s, twice side by side with the cores swapped:

| | worst p99, ms | requests over 70 ms | peak memory of a node, MiB |
|---|---|---|---|
| no rests | 95, 106 | 4.1%, 6.2% | 973, 970 |
| 15% | 81, 97 | 1.8%, 3.5% | 1,010, 1,036 |

A checkpoint of 80 MB then takes two to three seconds instead of one, and a restart replays that much more of the log: a node killed at
6,000 shipments a second was ready after 5.6, 3.6 and 3.9 s, and beside it one without rests after 4.1, 3.0 and 1.6 s. At first the
node's three queued up for ten seconds, growing stale, and a snapshot's chunks would have waited behind them. So they have a loop of their own, and one that would have to queue is put off instead.

## Together

One node with one shard and 2.8 million residents, about what each store holds when three nodes have ten million. Files older than 45 s were dropped
from the page cache every 3 s. 6,500 shipments a second for 110 s, side by side, with only the changes above between them:

| | p99 of a start | refused | CPU a shipment | look-ups on the disk | compactions | peak memory |
|---|---|---|---|---|---|---|
| before | 134 ms | 14,038 | 136 µs | 17.2% of the CPU | 7.7% | 1,156 MiB |
| after | 62 ms | 0 | 121 µs | 4.3% | 3.3% | 1,195 MiB |

With a radix sort for checkpoints as well, two runs of the store's benchmark:

| µs a shipment | hot, 1.7 million | cold, 1 million |
|---|---|---|
| before | 29.2, 34.4 | 56.7, 52.7 |
| after | 17.4, 17.4 | 45.6, 49.6 |

## Not done

- **Direct I/O for the log.** A write of 3 KB with its fdatasync took 94 µs of CPU against 99 on a recycled segment, and one of 36 KB 103 against 121.
  On a new segment it was 100 against 114, and 112 against 148. That is half a percent of a node, and the segments are recycled after 256 MiB.
- **Values apart from keys.** Most journals already go straight to the bottom level. They were a seventh of what was compacted, and cheap for their size.
- **Recycling the arena.** Clearing new chunks is about 1% of a node. But a digest or a backup may still be reading a layer, and what `Get` returned would no longer stay valid.

## Limits

Ten million residents on three nodes, and a hold of ten minutes, have not been run with these changes.

A node holds 64 MiB of filters, which at two random keys a shipment is about 16 million instances. Beyond that, misses go through Pebble again.
