# One sync a round, and what the tail is made of

Date: 2027-01-08
Status: current. It continues [one thread](2027-01-08-one-thread.md), and replaces "receipts at once" in [the commit path](2027-01-08-commit-path.md).

## The problem

The score ended at the p99 of publications while a fifth of each core was idle. A reply waited for one sync, but each round still made three. Collections
overlapped two thirds of the slowest 1%. And one overloaded run had carried under 3,000 shipments a second, so we suspected that one thread collapses.

**The goals are still missed.** A busy node gained about 3% of its core. An idle start takes 1.9 ms, and a shipment writes 9 KB in a run of 80 s.

## Method

Three clusters of three one-core nodes ran at the same time, on an EPYC virtual machine that did nothing else. They shared its disk. The build had no profile-guided
optimization, and its switches and scripts are in `418f17ff`. Each comparison is **one run**, whose check of the journals was cut short, and none is a score. `perf` sampled the cores.

The unchanged build had a p99 of 100, 110 and 125 ms in three runs at 12,000 a second. One or two stalls decided each of those, so the shares of the core say more than the p99s do.

## Each change by itself

These are at 12,000 a second for 33 s, with 30,000 residents a node. The unchanged cluster beside it comes first.

| Change | Verdict | What it did | Idle, % | Publication, p50 / p99 in ms |
|---|---|---|---|---|
| Receipts are deferred until the third replica is half an interval late | replaced | 93 → 61 receipts a second. The log took 4.3 → 3.3% of the core. | 12.6 → 11.6 | 42 / 125 → 50 / 207, with 0.4% of the starts refused |
| **The same, until it is one and a half intervals late** | kept | 103 → 18 receipts a second, and 4.2 → 2.6%. | 15.6 → 16.7 | 37 / 100 → 39 / 150 |
| **Ample headroom for the heap** | kept | 0.67 → 0.54 collections a second, while the heap was still growing. | 12.6 → 12.2 | 42 / 125 → 43 / 133 |
| A thread that syncs interrupts the node's others | lost | A sync took 1.6 → 1.3 ms, and 12.5 → 7.5 ms at p99. An idle publication took about 0.3 ms longer. | 15.5 → 13.0 | 40 / 110 → 40 / 162, with 0.5% refused |
| Entries are compressed with S2 and a Huffman code | lost | 8.4 → 7.6 KB were written for a shipment. | 15.6 → 13.6 | 37 / 100 → 40 / 218 |
| Three threads instead of one | lost | This is the clean pair that one thread lacked. | 15.5 → 12.1 | 40 / 110 → 43 / 234, with 1.4% refused |

None lowered the p99 by itself. The two that were kept did so together, at 11,500 a second for 80 s with 100,000 residents.

| | Idle, % | Collections a second | Refused | Publication, p50 / p99 in ms |
|---|---|---|---|---|
| Unchanged | 17.8 | 0.46 | 0.46% | 36 / 133 |
| **Deferred receipts and ample headroom** | 20.9 | 0.29 | 0 | 34 / 79 |
| Those, and the sync that interrupts | 22.1 | 0.31 | 0 | 31 / 70 |

The last row speaks for the sync that interrupts, and its run alone against it. It was left out for its cost on an idle cluster, and deserves more pairs.

At 5,000 a second, all three together took the log from 7.2% of the core to 4.0%, and a publication's p99 from 28 ms to 27. On an idle cluster, deferring
changed a start's 1.9 ms not at all, and a publication's 3.1 ms by 0.1. So only a busy leader defers.

### Deferred receipts

The rule for commits is unchanged: three batches or two receipts. The search in `raft/recovery` never assumed that receipts are prompt. What grows is the case outside P8 in
which one entry is damaged on all three disks by a loss of power before any receipt. It now spans up to 100 ms, instead of two syncs.

When a follower stops, one commit waits up to one and a half intervals longer. A third replica that is always slow must not cost that each time, so a leader defers only while
most entries reach it within half an interval. That rule was added after these runs. A vote ends the deferral, and nodes that trust their disks never defer.

### Ample headroom

A busy node now takes up to four times the headroom, within 85% of its heap's limit. It touches that memory in under 1% of its time, so on a host with slow first touches it needs minutes to get it.
At a steady 6,000 shipments a second, a node then collected every 10 s, and had 1.15 GB resident. Before, it collected every 1.5 to 2 s in these runs.

We had planned to recycle entries and the stores' arenas instead. In one profile of an overloaded node they were 9% and 16% of the garbage, so that would have made collections only a quarter rarer,
and needs to know when the last reader has finished. It was not built. Large Raft messages are now marshalled into recycled memory, which was 3%.

## What the tail is made of

We grouped the slowest 1% into stalls, left out the half or so that fell into the loading, and looked at what the busiest core did. **Collections do not cause the worst.** Marking and sweeping took under 1% of the cores,
and were among the four largest users in only one small stall. The worst lasted from 0.4 to 1.3 s. At 85% busy, any work that takes more than the rest for so long builds a queue.

In ten of the twelve short runs at 12,000 and 13,500, the worst stall came with the first **comparison of the replicas**. All groups began theirs in the same tick, and it covers the whole store, since
spans are sized by what is on the disk. That took up to 24% of a core. Now the groups of a core take turns, a step's pause follows its length, and the rest is paced like a compaction.
On a busy machine, the worst second fell from 18% of the cores to 7%. Its effect on the p99 was not measured.

The next is the audit of a write set, for which both followers run a tenth of a second of entries. Followers that ran entries were up to 14% of a stall. That is unchanged.

## Overload

There is no collapse. When we repeated the suspicious run, the host was withholding half of the CPU time, and the nodes carried 2,400 shipments a second on 0.47 cores each. Once it had stopped, 24,000 a second were offered for 18 s,
to each build in turn. One thread completed 6,370 a second and three threads 6,560, and they were back within the limits after 10 and 4 s. That machine was still busy.
On a quiet one, six runs at 29,400 a second completed 12,900 to 15,300, and recovered in 1 to 2 s. `TestNodesWithOneThreadGetThroughARushAndACrash` now runs that mode on real nodes.

## What is left

- **Bytes.** A shipment logs 1.25 KB on each replica, of which 0.6 KB are its random variables. So the log is under 4 KB of the 9, and no encoding of commands can reach 7.
- **The inode's sync.** On an ext4 without a journal, as here, `fdatasync` also writes the inode for its time of change. That was 0.9% of a core with three syncs a round.
- **A loop that polls its own sockets** was not built. Go's scheduler and monitor take 2.4% of a full core, and `epoll` 0.5% within that.
- **An idle start.** The generator now wakes on time after a long wait, which took its own delay from 0.7 ms to 0.3 on a busy machine. The 1.9 ms above already has that, with two other clusters on the same disk.
