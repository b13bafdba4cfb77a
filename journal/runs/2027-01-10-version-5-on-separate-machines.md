# Version 5 on separate machines

Date: 2027-01-10

**The changes for speed raised the capacity by up to a fifth, and the best goodput by 7 to 10%. No goal that we measured here was met, and overload now has twice the p99 or more.**
Three nodes with one core each held 1,800 shipments a second for each core for ten minutes. No answer was wrong. The runs took 259 core-hours.

## The questions

Each was written before its machines were started. One machine cannot answer them: 48 nodes at their limit need 96 cores and 48 disks, and its nodes share one disk and one speed.

1. Which costs of a shipment are higher on 48 two-core machines than on twelve beside them, by counts and profiles?
2. Which rate do three one-core nodes with their own disks hold for ten minutes, and what do the cores' speed and the disks do meanwhile?
3. Does a new rule for moving leads, with one cell or two for each node, lower the refusals of 48 and of twelve machines near their capacity? A slow machine matters only where machines differ.
4. On twelve eight-core machines, what do a longer batch interval, packed write sets, more lanes and fewer shards each gain? Three such nodes on one machine are limited by its disk.
5. Does one controller for admission raise the capacity of 48 and of twelve machines, alone and with two cells for each node?
6. Do more frequent flushes of the trunk lower the latency of twelve eight-core machines, and at what cost?
7. What do all the changes together gain against `4aaf1baa`, in alternating runs on 12, 48, twelve eight-core and three one-core machines?

## Method

Every server was a virtual AMD EPYC machine with its own disk, and no machine was chosen or replaced. Their traffic went through tunnels that use their own cores.
All builds had default flags, and **none was profile-guided.** Each run founded a new cluster, and the generators steered. A script read `/proc` and `/metrics` each second, or every two on one core, and timed a small sort.
The machines were of two generations, whose sorts took about 60 and 80 µs, so **compare figures only within one table.** The control program did not run.

Rates are shipments a second for each core. *Withheld* is the share of their time that the hosts took, as the mean and the worst machine. A cost is the engine's CPU time for a shipment, without a run's first 5 s.
The trials of single changes had only 21,000 residents a node, and lasted 15 to 30 s. They checked every shipment and the totals, but not those residents.

## Each change by itself

A cell has the share of starts refused, and the worst p99 in ms. Each is one run.

**The starting point** is `4aaf1baa`. The hosts withheld 5 to 12%, and up to 62% of one machine. [The costs that grow](../2027-01-10-finding-a-limit.md#costs-that-grow-with-the-cluster) are from these runs.

| Machines | 700 | 1,000 | 1,300 | 1,600 | 2,300 | Best goodput |
|---|---|---|---|---|---|---|
| 12 | 0, 101 | 0, 99 | 0, 135 | 3.3%, 402 | 20%, 861 | 1,732 |
| 48 | 0, 138 | 0.02%, 169 | 0.31%, 235 | 4.1%, 700 | 22%, 1,024 | 1,658 |

**The rule for leads and two cells showed no gain under the old admission.** These were the older machines, with 4 to 6% withheld. A generator of the 48 fell behind in the first two rows, which voids their p99.

| | 12 at 1,050 | 12 at 1,300 | 48 at 1,050 | 48 at 1,300 | Cost on 48 at 1,050, µs |
|---|---|---|---|---|---|
| Before (`d698fc66`) | 0.39%, 201 | 4.2%, 502 | 0.66% | 6.4% | 493 |
| [Leads that flow](../2027-01-10-leads-that-flow.md) | 0.47%, 238 | 3.8%, 470 | 0.82% | 4.3% | 497 |
| With two cells for each node | 0.01%, 201 | 2.4%, 314 | 1.05%, 332 | 6.0%, 675 | 511 |
| The same, as the machines' first run | | 5.4%, 691 | | 6.8%, 695 | |

On 48 at 1,050, with 14 to 16% of the time idle, 51 to 73% of the refusals had the reason `TIMERS_LATE`, although no timer was 0.8 s late.

**One controller for admission ended those, and two cells then gained too.** The hosts withheld 1 to 8%, and up to 54% of one machine. Two figures are from two runs.

| | At 1,250 | At 1,450 | At 2,100 | Best goodput |
|---|---|---|---|---|
| 48: leads that flow (`2bc7357b`) | 0.37%, 181 | 1.3%, 302 | 19%, 1,016 | 1,602 |
| With the first form of the controller | 0.01%, 212; 0, 200 | 1.7%, 1,340; 0.14%, 320 | 15%, 3,215 | 1,602 |
| With two cells as well | 0, 158; 0, 180 | 0.28%, 679; 0, 182 | 14%, 2,847 | 1,657 |
| 12: leads that flow | 0, 137 | 0.25%, 163 | 7.0%, 630 | 1,904 |
| With the controller | 0, 105; 0, 188 | 0.14%, 351; 0, 295 | 6.9%, 1,863 | 1,831 |
| With two cells as well | 0, 280; 0, 170 | 0, 350; 0, 300 | 8.8%, 1,961 | 1,847 |

That form of the controller tripled the p99 of results and publications in overload, and gained no goodput by it. Two cells cost 1 to 2% more CPU time in the second pair.

**On twelve eight-core machines, [longer rounds](../2027-01-10-rounds-of-large-nodes.md) saved 13% of the CPU time.** The hosts withheld 3 to 6%. The switches were those of `0c7df20d`.

| | At 1,300 | Cost, µs | At 2,000 | Cost, µs | KB sent |
|---|---|---|---|---|---|
| `4aaf1baa` | 0, 112 | 417 | 5.9%, 636 | 332 | 10.7 |
| Longer rounds, as the machines' first run | 2.7%, 580 | 359 | 0.57%, 279 | 290 | 10.3 |
| With write sets always packed | 0, 125 | 358 | 0.52%, 271 | 301 | 6.9 |
| Packed, and five lanes | 0, 141 | 387 | 0.30%, 258 | 311 | 6.9 |
| Packed, and half as many shards | 0, 105 | 345 | 2.4%, 361 | 292 | 7.0 |

A trial of more frequent flushes (`951f0bc1`) met busy hosts, which withheld 8 to 15%, and up to 47% of one machine. With one, two and four flushes in an interval, a write at 1,300 spent 24, 20 and 13 ms in the mesh.
A shipment took 484, 474 and 504 µs of a machine. Every such run refused 1 to 18%, and a generator fell behind in four of the seven, so their p99s say nothing.

## All changes together

*Before* is `4aaf1baa`, and *after* is `87c066a7`. They ran alternately on the same machines, with 200,000 residents a node, which each run's last step checked.
A fourth figure after is from `5484d592`, which ran last and has two more changes to admission. The hosts withheld 2 to 10%, and up to 55% of one machine. A step lasted 20 or 30 s, so **these capacities are not held ones.**

| Machines and rate | Refused before, % | After | p99 before, ms | After |
|---|---|---|---|---|
| 12 at 700 | 0 | 0 | 72 | 66 |
| 12 at 1,000 | 0.07 | 0 | 134 | 106 |
| 12 at 1,200 | 0.11, 0.07 | 0, 0 | 158, 146 | 101, 156 |
| 12 at 1,450 | 1.35, 3.68, 2.47 | 0.02, 0.04, 0.02, 0 | 236, 410, 375 | 169, **657**, 229, 289 |
| 12 at 2,100 | 15, 21, 12 | 3.2, 6.7, 3.5, 6.4 | 708, 787, 880 | **1,934, 1,714, 1,569, 1,581** |
| 48 at 700 | 0 | 0 | 125 | 119 |
| 48 at 1,000 | 0 | **0.11** | 163 | **233** |
| 48 at 1,200 | 0.97, 0.53, 0.20 | 0.08, 0.35, 0.07, 0.27 | 308, 250, 213 | **389, 427**, 218, **463** |
| 48 at 1,450 | 8.1 | 4.3 | 727 | **1,749** |
| 48 at 2,100 | 29, 27, 22 | 18, 17, 15, 19 | 1,044, 1,046, 1,026 | **3,893, 2,466, 2,386, 2,605** |
| 12 of eight cores at 1,000 | 0 | 0 | 206 | 120 |
| At 1,300 | 0.16 | **1.3** | 909 | **1,129** |
| At 1,650 | 2.3 | **4.2** | 1,245 | **1,939** |
| At 2,000 | 18 | 10 | 1,385 | 2,542, with a generator behind |

Bold figures are worse than before. In the worst overload of 48, the new build also refused 85 publications a second, and answered 19 with `UNKNOWN`. The old one did neither in its run before that.

| Best goodput | Before | After |
|---|---|---|
| 12 | 1,776, 1,630, 1,752 | 1,912, 1,816, 1,926, 1,883 |
| 48 | 1,412, 1,464, 1,534 | 1,512, 1,573, 1,633, 1,557 |
| 12 of eight cores | 1,440 | 1,494 |

### Ten minutes on one core

Each row is one hold of three nodes, and rows with the same letter had the same machines. A *pinned* node has one core of a machine of two, whose other core is free for the tunnel and the kernel.

| Build | Machines | Rate | Limits | Refused | p99, ms | Cost, µs | Withheld, % |
|---|---|---|---|---|---|---|---|
| Before | Pinned, A | 1,600 | missed | 0.04% | 125 | 373 | 14, 24 |
| Before | Pinned, older | 900 | kept | 0 | 89 | 749 | 1, 2 |
| Before | Pinned, older | 1,250 | missed | 0.14% | 161 | 536 | 6, 14 |
| Before | Pinned, B | 1,100 | kept | 0 | 59 | 593 | 2, 3 |
| After | Pinned, B | 2,200 | missed | 0.06% | 428 | 357 | 3, 4 |
| Before | Pinned, C | 1,600 | **kept** | 0 | 78 | 419 | 4, 8 |
| After | Pinned, C | 1,800 | **kept** | 0 | 70 | 373 | 3, 6 |
| Before | One core | 1,000 | missed | 0.25% | 247 | | |
| Before | One core, older | 500 | missed | 0 | 106 | 878 | 5, 6 |
| Before | One core, older | 750 | missed | 0.27% | 185 | 657 | 7, 10 |
| Before | One core, D | 650 | missed | 0.77% | 241 | 715 | 5, 6 |
| After | One core, D | 650 | missed | 0.40% | **512** | 742 | 5, 7 |

The old build was not tried at 1,800, so these rows show no gain. By our mistake, the hold at 1,000 lost its machines before its last check, and an earlier probe lost its nodes. Probes of 30 s on A had p99s of 99, 855, 142 and 1,141 ms at 1,500, 2,000, 2,500 and 3,000.

## Where the time goes

These are the first pair's runs, before and after. Times in a list are for half of the machines, for 90%, and for the last. The limit is [the earlier one](2027-01-10-the-400-again.md#the-table), and was not counted again: 4,100 on twelve and 3,600 with relays, from 179 µs for a shipment without coordination, and its bytes.

| | 12 before | 12 after | 48 before | 48 after | Eight cores before | Eight cores after |
|---|---|---|---|---|---|---|
| How many times the best goodput the limit is | 2.3 | 2.1 | 2.5 | 2.4 | 2.8 | 2.7 |
| Forming, s | 0.9, 1, 1 | 1, 1, 1.1 | 1, 1, 1.1 | 0.9, 0.9, 1 | 1.3, 1.4, 1.4 | 0.9, 1, 1 |
| Loading, s | 38, 38, 38 | 31, 31, 31 | 48, 48, 48 | 47, 49, 49 | 30, 30, 30 | 20, 20, 20 |
| **The rest is at this rate** | 1,450 | 1,450 | 1,200 | 1,200 | 1,000 | 1,000 |
| The load took, and the limit, s | 30, 10 | 30, 11 | 30, 10 | 30, 10 | 20, 5 | 20, 5 |
| The last timer after the last start, where 5 s is the least | 6, 6, 6 | 5, 5, 6 | 6, 6, 7 | 6, 6, 7 | 6, 6, 6 | 6, 6, 6 |
| A start's median and p99, ms | 45, 128 | 40, 108 | 66, 180 | 65, 170 | 33, 126 | 33, 97 |
| A publication's | 74, 236 | 65, 165 | 105, 299 | 101, 332 | 49, 135 | 50, 120 |
| Computing in the engine, % of the cores | 43 | 41 | 41 | 41 | 41 | 36 |
| Sending and writing in its system calls | 11 | 11 | 12 | 12 | 10 | 8 |
| Tunnels, interrupts, the kernel and our script | 23 | 24 | 23 | 23 | 11 | 10 |
| Waiting for the host | 3 | 3 | 4 | 5 | 6 | 5 |
| Idle with the disk in use, and otherwise | 1, 18 | 2, 20 | 2, 18 | 2, 17 | 4, 28 | 3, 38 |
| Machines that were busy or withheld, % of the time | 80, 86, 88 | 79, 84, 84 | 80, 86, 89 | 82, 84, 90 | 69, 71, 74 | 59, 70, 70 |
| µs of the engine, and of the machine | 366, 524 | 347, 504 | 429, 620 | 428, 613 | 484, 593 | 421, 512 |
| MB/s written by a machine | 30 | 25 | 25 | 21 | 100 | 83 |
| A write waited for the mesh, queue, commit and applying, ms | 15, 8, 11, 7 | 13, 7, 10, 6 | 32, 10, 14, 9 | 32, 9, 13, 9 | 17, 3, 8, 2 | 10, 5, 7, 2 |
| One over 60 ms did | 28, 19, 21, 21 | 27, 12, 20, 22 | 45, 14, 18, 16 | 45, 15, 17, 16 | 81, 5, 24, 17 | 23, 7, 19, 21 |

**Why the last were last.** No phase had a tail of over a second. Before, the busiest of the 48 had more work, and led 4.7 shards. After, the busiest were slow machines that had passed their leads on: one had sorts of 80 µs and led one shard, and another lost 38% to its host and led none.
[An independent check](2027-01-10-check-of-7db3989f-on-48-machines.md) has the same table for `7db3989f`, with faults.

## The goals, and what is in the way

The figures of `8da50803`, from which the goals were set, came from other machines.

| | Goal | Before | After |
|---|---|---|---|
| The capacity of 48, as a share of their best goodput | 85% | 68%, at 1,000 | 76% at most, since 1,200 was kept in two runs of four |
| Their capacity, as a share of that of twelve | 92% | 83% | 83% at most |
| The same on 400 | 85% | | not run |
| The score of 48, as a share of that of twelve | 85% | | not found: at 700, twelve kept the limits and 48 did not |
| The score of twelve eight-core machines | 2,000 | under 1,000 | under 1,000 |
| The score of one-core nodes for ten minutes | 3,300 | 1,600 | 1,800 |

The steps are about 20% apart, so each share is coarse. The cost of [large nodes](../2027-01-10-rounds-of-large-nodes.md) and [the season](../2027-01-10-cheaper-reads-in-a-season.md) have entries of their own.

1. **The capacity of 48.** At 1,200 the median machine is 80% busy, of which 23 points are tunnels and the kernel, and in most seconds some machine loses over a quarter of its time. The remaining refusals are all `OVER_SHARE`. With 21,000 residents on other machines, a trial build reached 87% in one run of two.
2. **Its flatness.** In these runs a shipment cost 414 to 428 µs on 48 at 1,200, and 381 to 384 on twelve. The goodput of 48 is 83% of that of twelve, so no rule for admission can reach 92%. Calls and replies make 32 hops instead of 13.
3. **The scores.** A write spends 32 ms in the mesh of 48 at 1,200. Even at 700, with a quarter of the time idle, a publication's median is 62 ms there, and 40 on twelve.
4. **Eight cores.** At 1,000 the machines are 38% idle, and a publication's median is already 50 ms. From 1,300 on, both builds had stalls of a second or two, and over each whole run four nodes had a replica that was 6 to 12 s behind. At 1,300 most of the new build's refusals were `FOLLOWER_BEHIND`.
   **We did not trace that.** The trial with 21,000 residents on other machines had completed 1,965.
5. **One core.** A shipment costs 357 µs on these machines even at 2,200, so a full core could do 2,800 at most. At 2,200 a write over 60 ms spent 60 ms on applying and 27 in the queue, with little time withheld. Four shards on three nodes also leave one node with two leads.
   On a machine with a single core, tunnels and the kernel take over a quarter of it, and no rate from 500 up was held.
6. **Overload.** On 48 at 2,100, a write now waits 176 to 188 ms in the leader's queue and 104 to 110 ms for applying, where it waited 41 and 37. That is the price of [the later refusals](../2027-01-10-one-throttle.md).
