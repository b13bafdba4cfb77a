# Why requests waited in a storm

Date: 2027-01-01

Status: current. It continues [flows, measured](2027-01-01-flows-measured.md). **A cold fan-out still misses its 5 s on one disk.**

## The problem

On 24 one-core nodes a storm kept its 5 s, but the shipments beside it had a p99 of 310 ms or more, where 250 is the limit. Refusals under overload were around their 100 ms.
No run had yet had its instances scattered and out of the page cache. The night now drops the page cache of its own nodes 15 s before the timers are due, so it serves for that.

We sampled each second of such a run: the cores, the disk, and the nodes' own timings of a write's stages. All runs were on virtual machines with 32 cores of an EPYC and one disk, whose memory had been touched beforehand.

## The causes

**A woken thread waited for the kernel's tick.** In the storm, a sync took 16 ms instead of 1, a commit 35 ms instead of 2, and the mesh 45 ms instead of 15, although the disk answered in 0.5 ms.
A node's threads run under `SCHED_BATCH`, so none takes the core from the apply loop before the next tick, 4 ms later. A request changes threads a dozen times. The apply loop did yield, but only to other goroutines, and not within a batch of timers.
It now yields to the kernel too, after each *turn*. The store prompts it, so this covers write sets and wide steps as well (`ed723d5`).

| storm on 6 nodes, one run each | p99 in its first second, ms | sync, ms | commit, ms | last timer, ms |
|---|---|---|---|---|
| no yield to the kernel | 230 | 13 | 31 | 1,960 |
| turns of 1 ms | 170 | 5 | 10 | 2,060 |
| **turns of 0.3 ms** | 124 | 2 | 3 | 1,582 |
| turns of 0.5 ms, yielding to the kernel but not to goroutines | 162 | 3 | 5 | 5,231 |

A thread that yields might lose its share to other programs. With a busy loop on every core it did not: the storm took 1.2 s against 1.6 s, at a p99 of 113 ms against 184.
Two guards against that, a pause after a long yield and a short slice from the kernel, gained nothing, and their storms took 2.3 to 6.7 s. We do not know why those runs were slow.

Short turns cost goodput, so they are kept for bursts. Otherwise a turn is 2 ms.

| at three times the score | completed a second | refusals' p99, ms |
|---|---|---|
| no yield to the kernel | 13,266 to 14,449 | 78, 91, 100, 102, 131 |
| turns of 0.3 ms whenever the node is crowded | 11,165 | 43 |
| **turns of 2 ms** | 13,140 to 15,106 | 67, 67, 75, 76, 82 |
| no yield, but shedding by rate and a short queue after a refusal (`366c9ff`) | 12,943 and 13,143 | 70, 71 |

The last row does as well as the winner, but needs two more constants, recovered in 3 to 4 s instead of 1 to 3, and does nothing for a storm.

**The limit on a burst's jobs was often not in force.** It began once one commit had created 256 jobs. Since batches are sized by time, a cold fan-out or a slow machine makes fewer.
Workers then took 50,000 jobs a second in the middle of a fan-out. Any job from a burst's batch now begins the limit, and the rate fell to 25,000.

**The generator paused for its own collections.** With a larger heap, 36,000 shipments a second had a p99 of 68 ms, where 30,000 had had 133 ms. Its ballast now follows the machine's memory.

## Cold fan-outs

Each row has 500,000 cold subscribers among 1.2 million residents. The starred runs shared one machine.

| prefetching | mailboxes read ahead | last delivery, ms | shipments' p99, ms |
|---|---|---|---|
| Pebble's default | no | 4,988 and 4,184* | 420 and 243* |
| for scans and for rows within 10 KB of each other, **as it is now** | no | 5,735* and 6,502 | 258* and 749 |
| the same | yes | 8,126, 9,151 and 8,886* | 634, 367 and 747* |
| for scans only | yes | 9,094 and 17,338 | 257 and 1,672 |
| none | yes | 11,866 | 1,404 |

**Reading mailboxes ahead failed** (`4a8da22`, taken back in `1e0d456`). It probably costs more CPU than it saves, or crowds out the reading of the subscribers. We did not separate the two.

**Prefetching is a trade that depends on the disk.** This one gives about 90,000 reads or 2.5 GB a second to all 24 nodes. For a dense fan-out, Pebble's default is best.
For a sparse night it is worst, because it reads whole tables. With 240,000 timers and 60,000 subscribers among 3.6 million residents, the last timer took 4.5 s by default.
With mailboxes read ahead it took 3.9 s without prefetching, 2.8 s with the present rule, and 1.9 s with every prefetch of up to 256 KB allowed. Those are single runs on three machines.

## Where it stands

[Performance](runs/performance.md#storms-and-fan-outs) has the commands, and [its part on overload](runs/performance.md#floods) has each flood.

| aim | result | met? |
|---|---|---|
| Beside each flood, timers within 5 s, p99 within 250 ms, and recovery within 10 s | 0.4 s, 159 ms and 2.1 s at worst | yes |
| The same in the reproductions, on three nodes that share two cores | Timers within 0.7 s. The slowest start took 208 ms, but **459 ms** beside runaway calls, which took over 30 s to end after their cancellation. | except for runaway calls |
| Memory within the budget | 1,472 MiB at most | yes |
| Thirty wide parents take about as long as their children | 20 s for 20 s, twice | yes |
| Goodput at three times the score | 14,407 to 15,106 a second, against 13,968 when 15,000 are offered | yes |
| Refusals within 100 ms | 67, 75 and 76 ms | yes |
| 2,000,000 cold timers within 5 s | 3,957, 2,274 and 3,852 ms | yes |
| The shipments' p99 within 250 ms meanwhile | 171, 134 and **482** ms | in two runs of three |
| 500,000 deliveries within 5 s, and the p99 | 2,288 and 102 ms from the page cache, but **5,735** and **6,502** ms when cold, at a p99 of **258** and **749** ms | **not when cold** |
| The score is no lower | Probes of 12 s only; see below. | **not shown** |

Most rows were measured while mailboxes were still read ahead, which only the cold fan-out uses. That row is without it.

**The score was not searched for or held again.** Against `2b35ef2`, which also lacks other changes of that evening, a shipment cost 268 µs instead of 258 at 9,000 a second, and 247 instead of 242 at 11,000.
The p99 was 78 ms instead of 68, and 111 instead of 96. The recorded score is 8,415 a second. The yield to the kernel accounts for about 1% of the cost: in four probes each at 10,500 a second, it was 249 to 263 µs with it
and 250 to 259 without, and the p99 was 92, 96, 109 and 141 ms against 92, 92, 104 and 104.

There is no new mechanism. The turn replaces a count of commands, and the limit on jobs has lost its threshold. With the two constants for prefetching and the store's count of rows, five constants came and two went.

## What is left

- **Half of a cold fan-out's CPU time is in Pebble's seeks,** by a profile on three nodes. Each row is sought by three replicas, twice each. Nearly half of a seek goes on loading the next block, because Pebble first tries to step to a greater key.
  Handing the rows that were read ahead to the apply loop would halve the seeks.
- **The first second of a cold fan-out has a p99 of one to two seconds,** and some starts are refused until it is over.
- **One disk under 24 nodes is the limit after a storm,** when its jobs and checkpoints write up to 1.3 GB a second. In an earlier run with a p99 of 521 ms, syncs then took 183 ms. The run with 482 ms also missed only after its timers had fired.
- **Runaway calls** still delay a bystander by more than 250 ms.
