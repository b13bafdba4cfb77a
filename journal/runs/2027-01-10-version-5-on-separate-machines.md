# Version 5 on separate machines

Date: 2027-01-10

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
