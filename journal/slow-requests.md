# Where the slow requests came from

Date: 2027-01-01
Status: current

## Problem

The baseline kept its limits only up to about 780 shipments a second per core, yet under overload it
finished 2,500. The score was set by the slowest requests, not by CPU. The same stalls made refusals take
185 ms at p99, where the contract wants them prompt.

`GODEBUG=gctrace=1` and a log of every loop function that ran over 30 ms showed three causes.

1. **The garbage collector.** Every 6 s it marked for 400 to 740 ms. That was only 3.5% of the CPU, but on
   one core with four threads Go runs a worker on each thread that it takes for idle, which left requests a
   quarter of the core meanwhile.
2. **Checkpoints and compactions,** which the kernel gives an equal share for a second at a time.
3. **Turns.** At 200 shipments a second a node already used 0.35 of a core, on wake-ups, packets and fsyncs.

## What was tried

Three pinned nodes with 20,000 residents each, 25 to 45 s, single runs on shared machines. Figures from
different rows of different tables cannot be compared: the same build varied by 15% with its neighbours.

**Threads,** before anything else, at 5,000 a second:

| GOMAXPROCS | p99 of a start | refused |
|---|---|---|
| 1 | 413 ms | 13,222 |
| 2 | 109 ms | 0 |
| 4 | 317 ms | 2,417 |

Few threads starve the collector's idle workers, which is good, and the control loop, which is not: under
overload refusals took 99 ms at p99 with two threads, 60 to 110 ms with three, and 50 ms with eight. We took
three, and a long apply calls `Gosched` every hundred commands.

**Less to mark.** The heap held about a million small objects: the overlay's values, and a decoded instance
for each shipment in flight. The overlay moved into an arena without pointers. Short instances are no longer
cached at all, but folded from their journal for each step. Marking fell to 15 to 60 ms.

The first version of that kept instances until the view had seen them, and recycled them through a pool of
2,048. A storm overran the pool, and a third of its time went to allocating. Now one instance's memory is
reused by the very next step, and the view gets a summary instead. A storm of 250,000 timers on three cores
went from 11.5 s to 3.6 s, though the second run also had the profile-guided build and a quieter machine.

**Huge pages.** With the overlay in one arena, 13% of the profile was its hash probe, waiting for memory.
Asking for huge pages under the heap took the cost of a shipment from 500 to 409 µs, back to back.

**A beat that follows the load.** Entries and frames went out every 4 to 5 ms. Now it is 3 ms on a quiet node
and 14 ms on a busy one, which took packets from about 1,200 a second to 500. A longest beat of 9 ms cost
422 µs a shipment beside 396.

**Bulk work yields.** Every millisecond or so, a checkpoint or compaction waits up to 12 ms while the loops
have work. We did not lower its threads' priority instead, because a thread that is not running still holds up
the collector's pauses; that was reasoned, not measured.

## Wrong guesses

- *A larger heap means fewer collections, so it is cheaper.* With `GOGC=200` the heap ran into its limit: 413 µs
  and a p99 of 156 ms, beside 365 µs and 90 ms with Go's default, and 400 MiB more.
- *Scans of signal subscriptions are rare, so their order can be built lazily.* The review of each name's
  subscribers scanned that table three times a second. A ten-minute review cured that, but would have kept
  narrow signals going to shards without subscribers. The review now comes after 15 s and doubles while there are
  subscribers left.
- *Jobs created by a storm can wait until it is over.* That would have given their results' share of the core to the timers, but a
  timer only counts as fired once its job can be activated. It was written and taken out unmeasured.

## What is left

At the score, applying commands is 56% of a node's CPU, and all three replicas do it. It has no hot spot, only
some fifty row operations and two hundred allocations a shipment. A third replica that keeps the log and takes
the leader's checkpoints without applying would save about a fifth of the whole. A node at a sixth of its score
still uses half its core, on turns.

The part that grows with the data is the two look-ups that find nothing: is this start a repeat, and has this
correlation key a mailbox. Each asks a filter in every level. They were 7% of a node's CPU with a million
instances stored and 15% with five million, and the score falls with them. A filter of our own in memory would end
that, but it would have to be saved with each checkpoint, or a restart would read every key. A way round that was
[found later](growing-stores.md).

## Earlier figures

[performance.md](runs/performance.md) had these tables until `6c9580b` was measured, and its history still does. The baseline scored 782 a core on 3 nodes and 728 on 12.
With the stalls above removed (`a564998`), the highest rate held for 45 s on 3 nodes went from 2,500–3,500 a second to 3,000–7,000. With four clusters on one disk, `28bb92a` kept
the limits for two minutes at 6,000 or more in two runs of three, and `27f2bef`, which has all the features, not even at 5,500. On 24 nodes at `b1f9fd2`, 2,000,000 timers took 4.2 to 5.0 s and 500,000 deliveries 4.5 to 6.2 s.
