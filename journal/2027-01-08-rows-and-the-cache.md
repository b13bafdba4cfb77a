# Rows and the processor's cache

Date: 2027-01-08
Status: current. It continues [the cost of storage](2027-01-08-cost-of-storage.md) and [carried rows](2027-01-08-carried-rows.md).

## The problem

Rows, write sets, checkpoints and views took 74 µs of a shipment's 271, and the aim was to halve that. **They became about a tenth cheaper.** The goals for the disk
are missed as before, at about 9 KB written and 1.07 KB kept. Expiry no longer waits for the disk on the apply loop.

## Method

A leader's calls of its store were recorded for 89,000 shipments, and replayed on a leader's and a follower's store, with 1.5 MB of other memory written between two entries.
The cluster was slightly overloaded while it was recorded. A shipment made 44 reads and 29 writes, and each follower got 22.5 writes of 2.4 KB in all. Only four rows were left in the end.

The machine was a shared EPYC, on which one replay took 37 to 55 µs a shipment, and once 168. So the builds ran at the same time. On one core they then agreed within 3%, and on several within 10%.
Shares of a node come from `perf` profiles of three one-core nodes at 7,000 or 8,000 a second, one run each.

**A read that misses the core's own 1 MB took 140 to 200 ns, even among only 8 MB.** The shared cache is no help on a busy host. A hint to fetch the same line took 2 to 10 ns.

## What was kept

| Change | What it gains by itself |
|---|---|
| **A row knows its seat in its queue's order,** so removing it needs no search. A page leaves out of its comparisons what all its keys begin with | 8% of the leader's time in the replay. The names of the ports share more than the 24 bytes that an entry holds, so each step of a search for a subscription had missed the cache. |
| **A follower fetches the write set ahead of decoding it,** and its checksum covers only the bytes that it keeps. The frame's covers the rest | 8% of a follower's time in the replay, and 23% while the host was overloaded. |
| A row that outgrows its cell gets room in proportion to its growth | 3% less memory between checkpoints. |

In a node, the stores fell from 42% to 37% of the work that is neither theirs nor the log's, the network's or the collector's. That work became cheaper meanwhile too.

## Expiry

Whatever is stored expires, so a cluster that is older than its retention sweeps as fast as it starts instances. Each shipment then had its instance, its start, its message and its mailbox read
on the apply loop. Two of those lie at random places. At 0.2 ms a read, 2,500 shipments a second would by calculation leave a shard no time for anything else.

A leader now reads those rows on the loops that read ahead for timers, in two stages, because the instance names the start and the message the mailbox. It stays up to 6,144 sweeps ahead.
With a third of that, a backlog's batches overtook it. Followers are not told, since they delete without reading.

For 12,288 instances and as many messages, the apply loop's reads of the files fell **from 49,806 to 654.** In a cluster with a retention of one minute, sweeping instances then took 3.2% of the CPU, and reading ahead 5.2%.
About 2.5 points of that are new work, mostly replaying each journal once more. All files were in memory there, and no run was made on a store that is larger than the memory.

## What lost

| Design | Result |
|---|---|
| **Fetching the rows that arrived together** with one that is used (`ec7de3bc`), in groups of 8 to 64 | The leader saved up to 2 µs, and each follower paid 0.3 for the list. We had guessed that shipments keep their order. But those of one entry were spread over 200 or more. |
| **Delaying an entry's writes to queues,** so that their slots and cells are fetched first (`b64ed1d1`) | 0.55 µs. |
| **Fetching small tables whole** before each entry (the same commit) | 0.4 µs. Both together save 0.4% of a shipment, which is too little for a state in which writes have not happened yet. |
| **Compressing log entries** on the leader with S2 (`77ec5682`) | It took 1.3% of the CPU, and the log and TCP may have given half of that back. Runs of 32 s wrote 7.2 KB instead of 8.9, but with a quarter fewer packets, and so fewer rounds. The ratio of the entries accounts for about 1 KB. |
| The same with a Huffman code after it | 2.8% of the CPU, and no further gain that such a run could show. The score is further from its goal than the disk, so neither was kept. |
| Letting merges gather although a table has many tombstones, if it has as many new rows | `BenchmarkShipment/expiring` took 27.4 µs instead of 27.8, and compacted 761 B instead of 788. |

**Longer write sets** were replayed too. We had guessed that a follower pays mostly for versions that are soon gone.

| A write set every | 0.1 s | 0.3 s | 1 s | 3 s |
|---|---|---|---|---|
| Bytes a shipment | 2,399 | 2,116 | 1,977 | 1,749 |
| Packing, µs | 1.3 | 1.3 | 1.2 | 0.8 |
| Applying on one follower, µs | 4.4 | 3.4 | 2.9 | 1.8 |

Even 3 s save only 6 µs. A new leader would have to run up to 3 s of entries, which takes over half a second. Sending the short sets as well, for followers to hold until a failover, would put 70% more bytes on the network.

**Followers that ingest their leader's files** were [built and measured by themselves before](2027-01-08-cost-of-storage.md#what-lost). They save 20 µs, and add 0.35 to 1 s to a failover.

**Zstandard for messages, changes and sweeps alone,** which no storm reads, would keep about 60 B less, for 4 µs on three replicas. That was measured on their rows, and not built into the store.

## Where the rest goes

| Percent of a node's CPU | |
|---|---|
| The leader's reads, of which a fifth ask the filters or the files | 4.4 |
| Its writes and scans | 5.5 |
| Packing and copying write sets, without TCP | 0.9 |
| Applying them on two followers | 3.4 |
| Checkpoints, without their writes: a third is compression, a quarter Pebble's writer, and a seventh sorting | 5.2 |
| Views | 1.4 |

The leader's part is mostly two misses in a row for each row, its slot and then its cell. No cache of young rows would help, because a round's other work fills the core's cache, and a journal
is next used a second later. The followers' part could go only if they kept no rows of their own, which a quick failover and the comparison of replicas both need.
