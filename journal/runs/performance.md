# Performance

The unit of work is a *shipment*: one process instance with a start, a job, a message, two timers and two reads. The *score* is the number of shipments
completed per second per server core, at the highest rate at which p99 latency stays within 100 ms and the other limits in [workloads.md](../../docs/benchmarks.md#the-workload) hold.

**The table below is from builds up to `5c48dae`. The correctness fixes since then [have cost throughput](#what-the-fixes-since-5c48dae-cost):** on three nodes, 1,167 shipments a second for each core keep the limits, and the aim of 2,500 is no longer met.

| What was measured | Result | Aim | Met? |
|---|---|---|---|
| [The score](#the-score), on 3 nodes that share one machine | 2,805 | 2,500 | yes |
| The score [through Zeebe's gRPC calls](#through-zeebes-calls), on 3 nodes that share one machine | 1,404 | 1,000 | yes |
| The score [on separate one-core machines](#with-the-overlay), median at 3 and at 12 nodes | 1,557 and 756 | | |
| The same at 48 nodes, in two searches | 598 and 625 | 600 | in one of two |
| The score at 48 nodes as a share of that at 12, on one-core and on four-core machines | 81% and 85% | 90% | **no** |
| Completions under overload at 48 nodes, as a share of those at 12 | 78% | 90% | **no** |
| The score for each core of three 8-core machines, as a share of that of three one-core ones | below 71% | 80% | **no** |
| [The peak night](#the-peak-night) on 400 nodes: wrong answers, and p99 outside the failover | none, and 140 to 162 ms | 250 ms | yes |
| The latest timer in that night | 7.0, 12.0 and 10.4 s | 5 s | **no** |
| A start's p99 at a tenth of the score | 12.6 ms, and 15.3 ms on a shared disk | 15 ms | on a quiet disk |
| Worst p99 while [growing from 12 nodes to 24](#growing-from-12-nodes-to-24) | 205 ms | 500 ms | yes |
| p99 of a [search](#searches) among 2 million instances | 57 ms | 200 ms | yes |
| p99 of a search by an [indexed variable](#batch-operations-and-indexed-variables) among 2 million instances | 23 ms | 200 ms | yes |
| The shipments' p99 while [a batch operation](#batch-operations-and-indexed-variables) runs and a node is killed | 116 to 260 ms | 250 ms | in three runs of four |
| Time until p99 is within 100 ms again after [losing a leader](#faults-and-overload) | 5 s | 10 s | yes |
| Completions when three times the score is offered | 171 to 180% of the score | 80% | yes |
| p99 of a refusal in that overload | 67 to 76 ms | 100 ms | yes |
| Time to fire [2 million cold timers](#storms-and-fan-outs) on 24 nodes | 2.3 to 4.0 s | 5 s | yes |
| p99 of other requests in those runs | 134, 171 and 482 ms | 250 ms | in two runs of three |
| Time to deliver a signal to 500,000 instances on 24 nodes | 2.3 s, and 5.7 to 6.5 s when they are cold | 5 s | **not when cold** |
| Rate with [ten million stored instances](#ten-million-residents), as a share of the usual | 76% | 70% | yes |

![The score, packets and CPU against the number of nodes](first-scaling.svg)

In the plot, a dot is a search that found a score, and a line joins the medians. Each colour is another set of machines.

## How to read the figures

Unless the text says otherwise, every run had three replicas, fsync, default flags, one pinned core for each node, and no wrong answer. Each node first stored 200,000 *residents*,
which are instances that wait throughout the run. Unless the text says "separate machines", all nodes of a run shared one virtual machine and its disk, either an AMD EPYC or an Intel Xeon.

To find a score, the benchmark *searches*: it tries rates in short *probes*, and then *holds* the best one for longer. The *generator* is the process that sends the load.
[benchmarks.md](../../docs/benchmarks.md) says how each figure is taken, and [results](results/README.md) has the reports.

Most figures are from single runs, and the same build varies by 15% with the other load on its host. Each section names the commit that it measured. Most are older than the
[latest correctness fixes](../../CHANGELOG.md). Of those fixes, [scrubbing and comparing](../2027-01-01-scrubbing-and-comparing.md#what-it-costs) cost about 1 to 2% of the CPU,
and [the budget of a log entry](../2027-01-01-entry-budget.md#results) made a benchmark of the shard alone 0 to 10% slower.

## What the fixes since `5c48dae` cost

The figures in the other sections were measured before [these fixes](../bugs/README.md). Most of their cost comes from [the rule for acknowledgements](../2027-01-02-acknowledgements.md).
For each row, `5c48dae` and the later commit ran `millrace bench shipments --nodes 3 --cpus 0-15 --rate RATE --duration 45s --residents 50000` three times, in turn, on a machine that ran nothing else.
The table has the medians and the ranges, first of `5c48dae` and then of the later commit. No answer was wrong in any run.

| Shipments a second | Later commit | Server CPU time for each, in µs | A publication at p99, in ms | Runs of three that kept the limits |
|---|---|---|---|---|
| 3,500 | `8c40d22` | 470 (392 to 486), then 514 (511 to 527) | 57 (45 to 139), then 258 (252 to 331) | 2, then **0** |
| 3,500 | `e2fa674` | 400 (386 to 431), then 440 (433 to 442) | 35 (30 to 36), then 63 (61 to 66) | 3, then 3 |
| 3,500 | `f3e1d67` | 396 (384 to 441), then 429 (422 to 431) | 35 (31 to 35), then 60 (59 to 61) | 3, then 3 |
| 5,000 | `1271b5a` | 331 (324 to 361), then 403 (343 to 438) | 54 (53 to 58), then 150 (73 to 344) | 3, then **1** |
| 6,500 | `f3e1d67` | 256 (234 to 273), then 342 (291 to 348) | 54 (51 to 55), then 115 (77 to 137) | 3, then **1** |
| 6,500 | `f78349c` | 296 (264 to 297), then 326 (313 to 357) | 62 (55 to 62), then 153 (107 to 162) | 3, then **0** |
| 6,500, with the data in memory | `1271b5a` | 248 (246 to 250), then 314 (312 to 333) | 55 (55 to 68), then 84 (79 to 90) | 3, then 3 |
| 8,415 | `8478fee` | 271 (263 to 296), then 326 (293 to 374) | 75 (69 to 135), then 419 (176 to 597) | 2, then **0** |

`8c40d22` has the last fixes. The machine was slower than usual during its row, as the figures of `5c48dae` show, and up to 1.1% of its starts were refused. Ten minutes later it was compared with `0bc56e4`, whose engine is nearly that of `e2fa674`.
It then took 469 µs (465 to 473) against 450 (431 to 472), its p99 was 68 ms (66 to 69) against 62 (61 to 63), and nothing was refused.

**So on a disk, 3,500 a second, or 1,167 for each core, kept the limit of 100 ms in three runs of six, and no higher rate has kept it reliably. The score was 2,805.** No search for the new score has been made, and larger clusters have not been measured again.
A shipment takes 8 to 34% more CPU time. A publication or a job's completion takes about 20 ms longer at p50. Starts were also refused in two of the runs at 8,415, against one of `5c48dae`, and in one run at 5,000.

The tail seems to follow the disk, because it is short with the data in memory. A publication now waits for three commits in a row, and each batch of the log takes [a second fsync](../bugs/2027-01-02-damage-before-receipt.md), so it has six chances to meet a slow sync where it had one.
Before that second fsync, at `e034256`, the rate of 8,415 had a p99 of 112 to 136 ms, where `5c48dae` had 58 to 65.

### Storms and overload after the fixes

These are single runs on the EPYC, at `a12c4637` or shortly after it, and so before the last fixes. Each node had one core, and other work shared the disk. The nights were cold, and a node was killed when the timers were due. No answer was wrong.
**The figures from separate machines in the other sections are from before the fixes, and were not measured again.** The night on twelve nodes stands in for them, and did not show their late timers.

| night | timers for each node | latest timer, s | last delivery, s | p99 outside the failover, ms |
|---|---|---|---|---|
| a node's share of the night on 400, three times | 5,000 | 1.4, 1.6 and 1.5 | 1.4, 1.5 and 1.3 | 37, 56 and 57 |
| three times that share, three times | 15,000 | 3.5, 4.1 and 3.8 | 3.0, 3.7 and 3.5 | 43, 64 and 49 |
| the same with [the limit for cold nodes](../bugs/2027-01-02-night-misses-5s.md) | 15,000 | 3.9 | 3.1 | 50 |
| four times that share, with the limit | 20,000 | 2.9 | 2.6 | 53 |
| 8.3 times, as on 48 cores, twice without the limit | 42,000 | **7.5** and **10.0** | **6.1** and **8.3** | **537** and **2,523** |
| twelve nodes that share six cores, with 50,000 residents each | 5,000 | 2.4 | 1.7 | 125 |

The first row is `millrace bench night --nodes 3 --duration 45s`. A multiple scales the residents, the subscribers and the rates too. At 8.3 times, `5c48dae` had made timers over 60 s late, and requests slow from 10 s before the storm.
Now the p99 stays within 135 ms until the last second before it. With the limit, that night could not be loaded before it was due, because the loader repeats refused starts until they are accepted. The nodes took 22,700 timers each, and refused the rest.

- **A storm of 150,000 timers for each of three nodes,** without a lost node, was accepted and at most 1.7 s late, or 1.3 s in a run with the limit for cold nodes. A larger one was refused at 176,000.
- **At 7,500 shipments a second** on three nodes, no start was refused, and the worst p99 was 75 ms.
- **Under a mixed overload** of three nodes on one core, no message or job result was refused in three runs, and sampled timers were at most 1.2 s late. With 9,000 callers instead of 3,000, [they were up to 17 s late](../bugs/2027-01-02-callers-starve-timers.md).
  That load is at the edge for later builds. On a quiet machine, `2fa2bd1` held in three runs of three, with timers up to 3.8 s late. `aad4b39` held in two, with up to 3.9 s. In its third, the host kept the machine's cores waiting
  for 4.6 s in all, 113 messages and results were refused, and a timer was 10.7 s late. Both took 0.5 to 0.6 cores at the steady rate.
- **In a flood of starts whose cost comes after a timer,** the timers fired within 0.6 s, but [the steps after them ran about half a minute later](../bugs/2027-01-02-steps-after-timers-late.md).

## The score

**Three nodes completed 2,805 shipments a second per core, for ten minutes.** The goal is 2,500. The *baseline* is commit `18eb49d`, the first version that did the
whole job, and it held 880 for two minutes. The two builds ran in turn on fresh data, alone on 32 cores of the EPYC.
The table lists all the runs in order. The rate was raised after each pass and lowered after each miss.

```sh
millrace bench shipments --nodes 3 --cpus 0-15 --rate 8415 --duration 10m
```

| build | held for | shipments per second | per core | within the limits | CPU per shipment, µs | worst p99, ms | starts refused | latest timer, ms | peak memory, MiB |
|---|---|---|---|---|---|---|---|---|---|
| baseline | 2 min | 2,700 | 900 | **no** | 952 | 161 | 1,738 | 607 | 1,475 |
| `6c9580b` | 10 min | 9,000 | 3,000 | **no** | 242 | 107 | 1,616 | 637 | 1,349 |
| baseline | 2 min | 2,295 | 765 | yes | 1,012 | 63 | 0 | 247 | 1,459 |
| `6c9580b` | 10 min | 7,650 | **2,550** | yes | 222 | 56 | 0 | 143 | 1,172 |
| baseline | 2 min | 2,639 | 880 | yes | 953 | 85 | 0 | 288 | 1,480 |
| `6c9580b` | 10 min | 8,415 | **2,805** | yes | 214 | 60 | 0 | 125 | 1,202 |

Each rate was held once, and no search was made. The miss at 9,000 a second came from slow periods in its second and sixth minutes, whose cause is not known. A
ten-minute run leaves 26 to 30 GB on the disk. On 8 cores, a search had given the baseline a score of 782. **Separate machines score far less,** as [scaling](#scaling) shows.

**At a tenth of the score, a start's p99 was 12.6 ms** (840 a second for 30 s), where the aim is 15 ms. A run at 765 a second had **15.3 ms,** while the baseline's
results were being checked on the same disk.

**A later build still holds that rate, but a shipment costs it 10 to 30% more.** `d6824da` and `1112991` ran in turn at 8,415 a second for two minutes, three times each, and every run kept the limits.

| build | CPU per shipment, µs | worst p99, ms |
|---|---|---|
| `d6824da` | 211, 208, 213 | 61, 56, 57 |
| `1112991` | 269, 271, 234 | 79, 77, 64 |

No single change is the cause. In runs of 20 s side by side on another machine, `d6824da` cost 231 µs, `c14e87f` 251, `2b35ef2` 257 and 245, and `77d85f4` 266 and 253. So the 3.3% [below](#what-the-features-cost) for `c14e87f` may be too low.

### Through Zeebe's calls

**With one gRPC call for each write, as Camunda's clients make them, the score was 1,404 a core.** Views were read through REST. The batching stream scored 3,391 in the next quarter of an hour, on the same cores.
Each is one search with a hold of two minutes, at `8c05522`, on six cores of the EPYC. Other tests used its other cores and its disk.

```sh
millrace bench shipments --nodes 3 --protocol zeebe
```

| protocol | score | CPU per shipment, µs | worst p99, ms | holds that missed before it, per core |
|---|---|---|---|---|
| [`zeebe`](results/protocol-zeebe.json) | **1,404** | 580 | 98 | 1,509 |
| [`stream`](results/protocol-stream.json) | **3,391** | 220 | 82 | 4,217 and 3,921 |

### Nodes with several cores

In probes of 12 s on one machine, three nodes of four cores kept the limits at 3,400 shipments a second a core, and three of six cores at 2,400. Nodes of eight cores kept them in no probe, but left too few cores for the
generators. Probes on a busier host missed as well. [The journal](../2027-01-01-whole-machine.md#figures) has all of them.

On three separate machines of eight cores, a search at `cb56231` gave a score of **871 a core,** with a p99 of 72 ms and a third of the cores in use. Its first probe, at 900, failed on fresh memory, and a search
never goes back above a failed probe. In an earlier search, probes had passed at 1,000 and 1,075. That one does not count, because another generator had sent messages to its residents, which its check found as 31 wrong answers.

At `79c80a7`, on three other such machines, probes passed up to 1,663 a core, but **no hold of two minutes did.** Holds at 1,663, 1,547, 1,438, 1,338, 1,250 and 1,100 had a p99 of 183, 205, 244, 127, 137 and 137 ms. In the last two, a generator was
once 1.3 and 0.5 s behind. The search itself ended when its third hold filled the disks. Three one-core machines scored 1,557 at the median in the same hour, so 80% would be 1,246. At the highest rate a node used four cores, wrote 200 MB a second to its disk and sent 118 MB a second over two connections.

### Other engines

Restate 1.7 was the fastest of the other engines that we measured. It ran a lighter form of the job on the same day, with three nodes on the same three cores, for 30 s at each rate.
The CPU of the service that ran its workflow code is not counted.

| offered a second | 400 | 500 | 600 | 800 | 1,000 |
|---|---|---|---|---|---|
| completed a second | 399 | 498 | not recorded | 537 | 562 |
| worst p99, ms | 68 | 176 | 624 | 6,141 | 9,279 |
| CPU per shipment, µs | 7,330 | 6,270 | 5,620 | 6,090 | 5,730 |

It stayed within the limits at 133 shipments a second per core, and completed 187 at most. The last three rates ran while one of our runs was being checked on other cores. The best
figure that we have ever measured for it is 200 per core, and **Millrace's score is 14 times that.** On other days Flowable 7.2 reached 63 and Temporal 1.31 reached 25, both without replication.

## What the features cost

**The changes from `d6824da` to `c14e87f` raised the CPU for a shipment by 3.3%,** and the aim was at most 5%. They include listeners, ad-hoc subprocesses, conditional events, batch operations,
suspension, indexed variables and the count of waiting jobs. The two builds ran in turn on one machine, at 8,400 shipments a second, for nine pairs.

| build | CPU per shipment, µs | median |
|---|---|---|
| `d6824da` | 217, 203, 198, 228, 230, 204, 211, 212, 190 | 211 |
| `c14e87f` | 215, 243, 264, 218, 240, 217, 231, 193, 209 | 218 |

The runs of one build differ by far more than the medians do, and the means differ by 7.2%. So these runs do not rule out a cost above 5%. Conditional start events and `canceling` listeners came later.

An earlier comparison covered the first features. With a disk to itself, the engine showed no cost for the features that were added after `28bb92a`. That commit has no searches, splits or call activities, and lacks most BPMN elements. Both builds here are older and slower than the one above.
They ran in turn at 6,200 shipments a second for two minutes.

| build | CPU per shipment, µs | worst p99, ms | starts refused | runs within the limits |
|---|---|---|---|---|
| `28bb92a` | 385, 409, 390 | 67, 117, 82 | 0, 1,482, 0 | 2 |
| `05cbf6a` | 414, 400, 375 | 111, 77, 64 | 529, 0, 0 | 2 |

Score searches on four 8-core machines gave 1,685 per core for `28bb92a` on one machine, and 1,936 for `730c677` on another. Four more searches were stopped unfinished. Each of them
failed one to four holds in a row as its data grew, for both builds alike, and one filled its disk. With four clusters on one disk, a build with the features
[did worse](../slow-requests.md#earlier-figures), for a reason that is not known.

## Scaling

**The score still falls as the cluster grows. At 48 nodes it is 81% of that at 12, and the aim is 90%.** Those figures are [below](#with-the-overlay). This section begins with the mesh before the overlay, which kept 55%.

Each node had a one-core virtual machine to itself, and each generator had one with eight cores. The commit is `734c611`, and every
search began on a fresh cluster.

```sh
millrace bench shipments --address … --server-cores 48 --guess 13000 --generator 1/3 --meet host:7000   # and 2/3, 3/3
```

| nodes | machines | score | CPU per shipment, µs | p99, ms | a node's cores: mean, most | its packets a second: mean, most | generator's load | holds that failed first, per node |
|---|---|---|---|---|---|---|---|---|
| 3 | 0–2 | **903** | 498 | 92 | 0.43, 0.44 | 445, 446 | 7% | 967 |
| 3 | 3–5 | **1,150** | 376 | 83 | 0.42, 0.45 | 470, 530 | 8% | 1,236 |
| 3 | 6–8 | **1,240** | 383 | 97 | 0.46, 0.48 | 388, 401 | 9% | |
| 12 | 48–59 | **541** | 691 | 94 | 0.36, 0.39 | 1,100, 1,615 | 17% | |
| 12 | 0–11 | **463** | 762 | 94 | 0.34, 0.38 | 1,129, 1,597 | 15% | 716, 666, 576 |
| 12 | 48–59 | **476** | 741 | 99.9 | 0.34, 0.38 | 1,110, 1,260 | 10% | 736, 684, 592 |
| 24 | 12–35 | **322** | 1,012 | 86 | 0.32, 0.35 | 880, 2,450 | 13% | |
| 24 | 12–35 | **371** | 888 | 90 | 0.32, 0.38 | 853, 1,646 | 12% | |
| 24 | 12–35 | **524** | 671 | 93 | 0.34, 0.41 | 732, 876 | 14% | 564 |
| 48 | 11–59 but 18 | **244** | 1,344 | 97 | 0.32, 0.37 | 991, 2,123 | 16% | |
| 48 | 12–59 | **269** | 1,193 | 97 | 0.31, 0.37 | 999, 1,833 | 14% | 335, 311 |
| 48 | 12–59 | **262** | 1,244 | 94 | 0.32, 0.38 | 995, 1,659 | 15% | |

By the medians, 24 nodes keep 78% of the score of 12, and 48 nodes keep 55%. At 48, the busiest node uses at most 1.2 times the mean CPU, which is within the aim of 1.3, but
**one node sends 1.7 to 2.1 times the mean number of packets**. The generators sent within 0.5 ms of their schedule on average. At 24 nodes, a single slow probe ended each of the first two searches early.

Two more runs gave no score. A run of 48 nodes lost a machine during its hold of 290 per node, when its p99 already stood at 103 ms. A client then saw a timer 10.1 s late, which fits the 10 s timeout of a read
through that machine. The run was stopped, and that instance's journal was not read. A run of 12 nodes saw a timer fire 54 ms
early, because the machines' clocks had drifted and two replicas of a shard were 144 and 150 ms ahead of the generator. The clocks were set before the later runs.
In the first run of 12, the nodes were killed by mistake after the hold, so its residents were checked after a restart.

**Latency sets the limit.** At 48 nodes the p99 was between 90 and 125 ms at every rate that we tried, from 236 to 358 per node. The score is therefore the point at which a nearly level
line crosses 100 ms. The machines are also busier than the nodes' own CPU suggests, because their network runs in software on the same core. In the holds of 48 nodes, a node used
32% of its core and its whole machine used 63%, with another 5% of steal time. As measured by the host, the median machine was 87 to 89% busy and the busiest 99 to 100%.

**The machines differ in speed.** A fixed CPU test took from 163 to 375 ms by each machine's median, and one machine could vary twofold within an hour. The sets of 12, 24 and 48 machines averaged
between 250 and 282 ms. The fairest comparison therefore uses the same 48 machines at one rate. It ran 250 shipments a second per node for 30 s, with 2,000 residents on each.

| | CPU per shipment: the nodes, µs | the whole machines, µs | packets per second per node | a start's median, ms | worst p99, ms |
|---|---|---|---|---|---|
| four clusters of 12 | 1,435, 1,445, 1,501, 1,468 | 2,690 | 1,362 | 28 to 31 | 67 to 78 |
| one of 48 | 1,381 | 2,470 | 1,044 | 44 | 95 |

A shipment costs no more CPU at 48 nodes, but its requests take 14 ms longer. Equal cost does not prove equal capacity, however. A node uses about a third of its core at any of these rates, because it batches work for longer only as
it gets busier.

### With the overlay

**Forty-eight one-core machines scored 598 and 625, which is 81% of the median of twelve.** Each kind of machine was one set, used in turn as one cluster of 48 and as four of 12. [The journal](../2027-01-01-flatness.md) says what changed, and what limits it now.
No answer was wrong. The machines' memory was touched once beforehand, because their host provides it slowly. The second command draws the plot at the top of this page.

```sh
millrace bench shipments --address … --population k --server-cores 48 --guess 33600 --generator 1/4 --meet host:7000   # and 2/4 to 4/4
scripts/plot-scaling.py 'One-core machines=journal/runs/results/flat-one-*.json' 'Four-core machines=journal/runs/results/flat-four-*.json' \
    'Other one-core machines, before the overlay=journal/runs/results/score-*.json' > journal/runs/first-scaling.svg
```

| machines | build | score | p99, ms | CPU per shipment, µs | frames a second from a node | best probe | holds that missed first, and their p99 |
|---|---|---|---|---|---|---|---|
| 3 of one core | `79c80a7` | **1,789** | 96 | 291 | 369 | 1,791 | |
| | | **1,557** | 56 | 283 | 440 | 1,557 | |
| | | **624** | 67 | 627 | 559 | 1,851 | five, from 1,851 (149) to 896 (112); one machine lost 18% of its time to the host |
| 12 of one core | `79c80a7` | **899** | 80 | 446 | 1,002 | 900 | |
| | | **756** | 80 | 533 | 988 | 757 | |
| | | **654** | 78 | 574 | 1,030 | 812 | 812 (110), 755 (104) |
| | | stopped | | | | 1,280 | 1,280 (147), 1,190 (122), 1,029 (110), and 828 was missing too |
| 48 of one core | `79c80a7` | **598** | 82 | 628 | 872 | 926 | 926 (108), 861 (244), 745 (105) |
| | | **625** | 97 | 663 | 877 | 779 | 779 (103), 724 (102) |
| 48 others of one core | `95a60b2` | **656** | 95 | 597 | 878 | 658 | |
| | | **445** | 95 | 817 | 876 | 445 | none; a much larger cluster was running on the same hosts |
| 12 of four cores | `31951df` | **1,086** | 100 | 309 | 1,118 | 1,351 | 1,351 (5,624), 1,256 (186) |
| | | **877** | 71 | 365 | 1,298 | 1,093 | 1,093 (177), 1,016 (110) |
| | | **648** | 72 | 429 | 1,510 | 648 | |
| | | stopped | | | | 1,133 | 1,133 (1,693), 1,054 (1,738), 912 (256) |
| 48 of four cores | `31951df` | **744** | 71 | 399 | 916 | 801 | 801 (119) |
| | | a machine was lost | | | | 921 | 921 (104), 857 (166) |
| | `95a60b2` | **628** | 84 | 508 | 4,763 | 629 | none; this build did not relay on large nodes |

These figures are rough. A search lowers its rate by up to a fifth after a hold that missed, and smaller clusters carried a few thousand shipments a second on the same hosts during the two searches of 48.
**The 85% of the four-core machines rests on one search, and is probably too high.** Each cluster of 12 had only two generators, which stalled for seconds at about 30,000 shipments a second each. For the one-core machines, the generators were at most 18% busy.

At 48 nodes the busiest node used 1.2 times the mean CPU, and none sent more than 1.15 times the mean number of frames. Seen from the host, the median machine was 71% busy.

**A node was killed** at 60% of the score of 48, while a probe published 1,000 messages a second through the others. Every node is a relay. The probe's p99 was 676 ms in the second after the kill, and 93 ms in the next. It was over 100 ms in three of the 15 seconds after that.
That was with the clocks set. Before they were, the two that remained in the cell were 22 ms apart, and the p99 stayed near 140 ms until the node returned.

**Under overload, 48 nodes completed 78% as much for each node as 12 did,** where the aim is 90%. Each node was offered 2,300 shipments a second for 30 s. The generators were up to 1.6 s behind on average, which is part of the latencies.
Before `91e7ff9`, [this load collapsed](../2027-01-01-flatness.md#overload-collapsed-at-48-nodes) three times out of three.

| machines | completed a second for each node | latest timer, s | p99 of a refusal, s | starts were back within the limits after, s |
|---|---|---|---|---|
| 48, twice | 1,269 and 1,233 | 3.2 and 3.2 | **2.1** and **0.9** | **51** and **35** |
| four clusters of 12 | 1,215, 1,733, 1,861 and 1,642 | 1.2 to 3.0 | **0.8 to 3.6** | **18,** 2, 2 and 2 |

### The first overlay

With one path for each frame, the [overlay](../2027-01-01-overlay.md) halved the p99 at 48 nodes, but no search at that size was finished.

The next table is from one set of 48 one-core machines, used in turn. That set was slow: a shipment cost about one and a half times as much CPU as on the set before it. Each search was made once.

| cluster | build | result, in shipments a second for each core |
|---|---|---|
| 48 nodes | `3414d3b`, before the overlay | No probe passed. From 300 down to 172, the p99 was between 176 and 324 ms. |
| 48 nodes | `f1a3ab8` | Probes passed up to 322, with a p99 of 92 to 96 ms. Holds at 322, 299 and 259 missed, with 109, 102 and 101 ms, and the search was stopped. |
| four clusters of 12 | `f1a3ab8` | Scores of **351, 449 and 464.** The fourth missed its holds at 390 and 363, and was stopped. |
| four clusters of 3 | `cb56231` | Probes passed up to 1,279, 534, 1,150 and 967. Each first hold missed, with a p99 of 100, 166, 203 and 130 ms, and the searches were stopped. |

So 48 nodes keep less than 60% of the score of 12, where the aim is 90%. Loading the residents, which has no limit on latency, took 126 s on 48 nodes and 95 to 150 s on the clusters of 12.
Before the overlay it took 48 nodes 276 s.

Another set of 48 machines did better. It carried 620 a node for 165 s with a p99 of 100 ms and 0.04% of the starts refused, while settings were being varied. Ten minutes later the same rate had a p99 of 128 ms.
Two searches there were stopped after probes had passed at 427 and 454. [results](results/README.md) has the probes of the unfinished searches.

**What limited it** was the cost of a node's packets and syncs, which hardly depends on its load. At about 280 shipments a second, a node sent 900 frames and made 200 syncs a second, and its machine was about 65% busy.
A write spent 27 ms in the mesh, 9 ms waiting for its batch, 5 ms until its commit and 2 ms being applied. The tail comes from short freezes at each of the six or so nodes that it visits, among them
collections that took 44 ms at the median.

In the simulation under load, a node writes directly to 5.9 others at 100 nodes and to 6.0 at 1,000, and sends 8% more frames.

### Narrow signals

A narrow signal is one with few subscribers. **The aim is that 48 nodes keep 80% of the rate per node that 12 reach, and it is missed.**
At `4c67496`, twelve one-core machines scored 63 signals a second for each node. Their probes had passed at 130, and four holds had missed. At `91e7ff9`, 48 others passed probes up to 54 a node, with a p99 of 94 to 97 ms. Their hold missed with 111 ms, and the search was stopped during the next.

The table is from when a signal took three commits in a row, and [not two](../2027-01-01-two-commit-signals.md). Those runs took 12 to 15 s, with few residents or none.

| signals per second per node | p99 at 12 nodes, ms | at 48 | CPU per signal at 12 nodes, µs | at 48 |
|---|---|---|---|---|
| 12.5 | 53 | **110** | 20,469 | 22,343 |
| 31 | 91 | **185** | 9,987 | 9,601 |
| 83 | **121** | **172** | 3,908 | 3,579 |

### Growing from 12 nodes to 24

Twelve nodes joined at once, while the first twelve held 2.4 million residents and carried 3,000 shipments a second. Moving the shards took 98 s. The load ran from about 10 s before the moves until 10 s before their end. Its worst p99 was
**205 ms,** where the aim is 500 ms, and 479 of 299,885 starts were refused. No timer was more than 0.5 s late.

After as many residents again had been loaded, the grown cluster scored **423.** Holds at 656, 610 and 528 had failed first. That is 114% of the median of fresh clusters of 24, where the aim is 90%, but 81% of their best. Those ran on other
machines and differ among themselves by more than that, so this shows only that a grown cluster is within their range.

## The peak night

**[Kestrel's peak night](../../docs/benchmarks.md#the-peak-night) ran three times at full size, with no wrong answer. It missed the 5 s for timers and signals each time.** Outside the failover, the shipments' p99 stayed within its 250 ms.

There were 400 nodes on 50 machines with eight cores, and ten generators. They held 80 million residents, and carried 10,000 shipments and 10,000 customs messages a second. In one second 2 million timers
fell due, a port closed for 500,000 subscribers, and a machine with eight nodes went silent and lost its processes. It was restarted about a minute later. Its disk kept what had not been synced.
The nodes were restarted after loading, and the page caches were dropped then and again 8 s before the storm.

```sh
flags="--address $all --population kestrel --meet gen1:7000 --generator 1/10"    # and 2/10 to 10/10
millrace bench night load $flags
millrace bench night run $flags --at "$due" --clock-skew 200ms --json > night.json
millrace bench plot night.json > journal/runs/first-night.svg
```

| night | latest timer | last delivery | p99 outside the failover | p99 of the whole night | starts refused | `verify` beside it |
|---|---|---|---|---|---|---|
| 1, `47e4311` | **7.0 s** | **5.5 s** | 162 ms | 685 ms | 0.68% | held |
| 2, `ed34e23` | **12.0 s** | **11.6 s** | 140 ms | 219 ms | 0.16% | held |
| 3, `bc5e641`, nodes not pinned | **10.4 s** | **8.2 s** | 146 ms | 253 ms | 0.41% | stopped before its check |

The first night had 400 ports by mistake, and the others the usual 200, so their p99s cannot be compared. `verify` judged only its own 27,000 instances, whose timers were at most 628 ms late. So it shows that other processes were unharmed, and not that the storm kept its bound. The six seconds that are excused as the failover also hold most of the storm.

![Latency and timer lateness through the first night](first-night.svg)

Loading took 95 to 120 s. In the first night a node used 28% of its core on average, and the busiest 39%. That one was pinned to a core that also handles its machine's interrupts. Seen from outside, the median machine was 59% busy.
A node sent 1,360 frames a second, over half of its links being within its machine. It had 76 connections on average. That counts those that were opened during the restart and the failover, and at least one node had 399.

**There is no score at 400 nodes.** In 15 s probes, the p99 was 155 ms at 350 shipments a second for each node, and still 120 ms at 151. The search was then stopped. The slowest requests were job results, for a
[reason in the benchmark](../2027-01-01-night-at-400.md#what-broke-at-this-size-that-had-not-broken-at-48) that has since been mended. The others were within 103 ms at 230 a node. The journal has what was tried, and what to try next.

**Forty-eight cores do not carry the night.** At `1efb254`, 48 one-core machines held the 80 million residents, and one node was killed. No answer was wrong, but the last timer was 87 s late, the closure took 71 s, and 56% of the starts were refused.
The p99 was about 120 ms at first, and rose to a minute as soon as the nodes began to read ahead, 10 s before the timers were due. This is [one run](results/night-48-cores.json), with `--residents 1666667 --duration 60s` and the night's totals, and without `verify`.

## Other workloads

The gains over the baseline are not limited to short, small shipments. [benchmarks.md](../../internal/tools/bench/README.md#the-other-scenarios) defines the variants. The baseline and `be41a59` ran
side by side on the Xeon under the same generator, and then again with their cores swapped. Other tests shared the disk.

```sh
git worktree add ../baseline 18eb49d && (cd ../baseline && go build ./cmd/millrace)
flags="--duration 20s --residents 10000"   # and --cpus; for the baseline, --binary ../baseline/millrace
millrace bench shipments $flags --rate 2000
millrace bench cold      $flags --rate 3000 --residents 0
millrace bench large     $flags --rate 1000
millrace bench tasks     $flags --rate 800
millrace bench shipments $flags --rate 1000 --protocol rest
```

| | CPU per operation at the baseline, µs | at `be41a59` | worst p99 at the baseline, ms | at `be41a59` |
|---|---|---|---|---|
| shipments | 1,132, 1,205 | **685, 714** | 46, 40 | 35, 23 |
| a cold step, among 480,000 instances | 616, 594 | **366, 352** | 37, 49 | 25, 39 |
| 10 KB of variables | 2,500, 2,404 | **1,484, 1,454** | 55, 54 | 36, 37 |
| ten tasks | 2,788, 2,851 | **1,716, 1,690** | 39, 37 | 21, 23 |
| plain REST | 2,452, 2,264 | **1,739, 1,701** | 61, 42 | 48, 36 |

The rates are low so that the baseline stays within the limits. Packets and fsyncs are then a large part of each figure, so a cost can be compared only
with one at the same rate. A cold step is one on an instance that the node has not cached, but its rows were in the kernel's page cache.

## Searches

This is one run at `730c677`, with 12 nodes and a generator on 14 cores of the Xeon, whose disk other tests shared. The cluster held 2,000,004 residents
and carried 6,000 shipments a second, which used 62% of the nodes' cores.

```sh
millrace bench views --nodes 12 --residents 166667 --rate 6000
```

| search (1,200 of each, none with a shard missing) | p50 | p99 | longest | aim for p99 |
|---|---|---|---|---|
| a first page of 100, by process, state and element | 29 ms | 57 ms | 81 ms | 200 ms |
| counts per element | 28 ms | 55 ms | 99 ms | 200 ms |

The p99 of writes was 45 ms meanwhile. A search by a variable that is not indexed [misses the aim](../views.md#on-a-cluster).

## Batch operations and indexed variables

These are all the runs at `4b41012`. Twelve nodes and the generator shared six cores of a busy machine, and **the nodes' data was in memory, so an fsync cost nothing.**
The cluster held a million residents and a million orders, and carried 200 shipments a second for a minute. One node was killed as each batch operation began, and was started again after 3 s.

```sh
millrace bench batch-resolve --nodes 12 --unpinned --residents 83334 --rate 200    # or batch-migrate, or by-variable
```

| one request | took | the shipments' worst p99 over the minute | the same while the operation ran | latest timer |
|---|---|---|---|---|
| resolved 500,004 incidents | 7.9 s, 6.7 s | 59 ms, 52 ms | 196 ms, **260 ms** | 1.0 s, 1.1 s |
| migrated 1,000,008 instances | 22.4 s, 15.7 s | 113 ms, 81 ms | 139 ms, 116 ms | 1.0 s, 1.0 s |

The aim is 250 ms. The slowest requests waited about a second, which is how long the killed node's shards were without a leader. The shorter the operation, the larger their share of the requests beside it.
No shipment was refused or wrong. Every order's journal was read afterwards, and each selected order had been changed exactly once. [Earlier runs](../2027-01-01-batch-operations.md#measured) were similar.

A search by an [indexed variable](../../docs/searches.md#indexed-variables) found its order in 6 ms at the median and 23 ms at p99, against an aim of 200 ms. The slowest of 1,200 took 299 ms.

## Stalled views, a dead exporter and TLS

These runs check that writes do not slow down when the search indexes (the *views*) stall or the exporter dies. Three clusters of 3 nodes ran side by side on the Xeon at `730c677`, so that all suffered the same
noise from the disk. This was done three times, with the cores rotated.

```sh
flags="--rate 3000 --duration 30s --residents 10000"   # and --cpus, with four cores of its own for each
millrace bench shipments $flags
scripts/bench-while.sh views-stall $flags
MILLRACE_DATABASE=postgres://… scripts/bench-while.sh exporter-dies $flags
millrace bench shipments $flags --secure
```

| | completed a second | worst p99 of a write, ms | CPU per shipment, µs |
|---|---|---|---|
| plain | 2,999, 2,999, 3,001 | 40.8, 36.7, 30.3 | 665, 624, 577 |
| views stalled | 2,998, 2,998, 2,998 | 41.2, 35.5, 31.4 | 657, 632, 595 |
| exporter dead | 2,998, 2,999, 2,999 | 40.8, 35.6, 31.9 | 664, 642, 593 |

Neither fault changes the rate of completions, and the p99 differs by 5.3% at most, where the aim is under 10%. The nodes had capacity to spare, so the
CPU column is the one that says what would happen at their limit. TLS was measured in the same way.

| | completed a second | worst p99 of a write, ms | CPU per shipment, µs |
|---|---|---|---|
| plain | 3,000, 2,999, 2,998 | 37.5, 38.9, 38.3 | 646, 661, 662 |
| plain, as a control | 3,000, 2,996, 3,000 | 36.7, 40.3, 37.0 | 654, 667, 660 |
| TLS, mutual TLS and tokens | 2,999, 2,999, 2,999 | 37.0, 39.1, 38.8 | 657, 657, 670 |

**TLS costs under 2% of the CPU** on the gRPC stream, which is hardly more than the difference between two plain clusters. Connections stay open, so that does not include handshakes.
Over REST it [cost about 5%](../security.md#what-tls-costs).

## Faults and overload

These runs had 3 nodes on the EPYC, at `6c9580b`. They shared the disk with the checking of another run.

**A leader was lost** for 20 s at 4,590 shipments a second, which is 55% of the score (and was 60% of the best hold until then). Each node led one shard, and
the clients talked to the two other nodes (`bench shipments --address B,C --rate 4590 --duration 55s`). The benchmark's p99 covers the whole run,
so a separate probe published 100 messages a second over REST to show the recovery.

| | refused | latest timer | longest request | worst p99 | the probe's p99 in each 5 s from the loss, ms |
|---|---|---|---|---|---|
| killed | 0 | 1,173 ms | 1,213 ms | 81 ms | 897, 39, 37, 35, 70, 48, 30, 30 |
| paused | 0 | 1,121 ms | 1,268 ms | 83 ms | 904, 43, 39, 90, 64, 47, 27, 29 |

The p99 was back within 100 ms after 5 s, where the aim is 10 s. The killed node was ready 7 s after its restart. A node's return can cost more than this: after one pause at
`4ed1137`, 6,537 starts were refused. Requests that are sent to the lost node itself are refused, or wait for the client's own timeout.

**Three times the score was offered** for 12 s, three times, at `4c67496` (`bench overload --rate 25245 --duration 12s --residents 1000`). The cluster completed 14,525, 14,407 and 15,106 shipments a second, against 13,968 when
15,000 were offered. Refusals took 67, 75 and 76 ms at p99, where the aim is 100 ms. Timers were at most 0.7 s late, a node used at most 1.1 GiB, and starts were back within the limits after 1 to 3 s.
The accepted requests took 511 to 574 ms at p99. At `6c9580b`, a minute of that load had given 15,020 a second, and refusals in 428 ms.

### Floods

Each [flood](../../docs/benchmarks.md) ran for 15 s on three one-core nodes, at `4c67496`, with 1,000 residents each. Four clusters shared the EPYC and its disk. None of the bystander's requests was refused.

| flood | offered a second | accepted a second | bystander's worst p99, ms | its latest timer, ms | recovery, s | peak memory, MiB |
|---|---|---|---|---|---|---|
| `flood-chains`, twice | 120 | 30 | 94 and 94 | 183 and 165 | 2.1 and 1.4 | 138 |
| `flood-later` | 9,000 | 2,241 | 87 | 160 | 0.9 | 161 |
| `flood-costly` | 9,000 | 3,138 | 104 | 209 | 0.1 | 142 |
| `flood-messages` | 45,000 | 26,564 | 92 | 157 | 0.7 | 779 |
| `flood-signals` | 6,750 | 2,758 | 88 | 246 | 1.5 | 1,051 |
| `flood-wide` | 6 | 6 | 159 | 325 | 0 | 1,472 |
| `flood-loops`, which did not overload the nodes | 3,000 | 3,000 | 9 | 12 | 0 | 167 |

With one node's fsyncs slowed to 60 ms, that node handed its shards over, no start was refused, and the p99 was 34 and 43 ms.

## Storms and fan-outs

A *storm* is a very large number of timers that fall due together. A *fan-out* is the delivery of one signal to very many instances.
**On 24 nodes, a cold storm keeps its 5 s, and the shipments kept their p99 in two runs of three. A fan-out keeps both limits from the page cache, but misses them when it is cold.**

One generator had the other eight cores of the EPYC, and all nodes shared one disk. The machine's memory had been touched beforehand. Without a burst, a slightly older build carried 36,000 shipments a second at a p99 of 68 ms.
At 40,000 the generator fell behind, so the cluster's own score is only known to be above 36,000. The shipments ran at 20,000 a second.
The cold runs are [nights](../../docs/benchmarks.md#the-peak-night) without a loss of power, which scatter the burst's instances among the residents and drop the page cache.

```sh
cold='--nodes 24 --rate 20000 --residents 50000 --duration 24s --customs-rate 1 --power-loss-command true'
millrace bench night $cold --timers 2000000 --subscribers 1
millrace bench night $cold --timers 1 --subscribers 500000 --duration 18s
millrace bench fanout --nodes 24 --rate 20000 --residents 2000 --duration 12s --subscribers 500000
```

| | last timer or delivery, ms | shipments' worst p99, ms | the same in the worst second | starts refused | the generator behind schedule: mean, most, ms |
|---|---|---|---|---|---|
| cold storm, twice, at `97a345f` | 3,957 and 2,274 | 171 and 134 | 461 and 328 | 794 and 560 | 3, 108 |
| cold storm at `a4d97c6` | 3,852 | **482** | 1,008 | 30,695 | 4, 268 |
| cold storm before apply loops took turns, twice, at 18,000 a second | 3,072 and 3,110 | **256** and 229 | 516 and 317 | 0 and 193 | 4, 124 |
| the same at 20,000 a second | 3,804 | **619** | not kept | 1,478 | 14, 395 |
| fan-out from the page cache | 2,288 | 102 | not kept | 561 | 1, 42 |
| cold fan-out, twice | **5,735** and **6,502** | **258** and **749** | 983 and 1,925 | 23,507 and 36,125 | 2, 155 |

The storm with 482 ms had a p99 below 170 ms in each second that was sampled while its timers fired, and missed afterwards. The shared disk is the likely cause.
[The journal](../2027-01-01-turns-in-a-burst.md) has the causes that were found, and the slower variants of the cold fan-out. On a new virtual machine whose memory had not been touched, an older build's storm once took 8.7 s.

**Before flows, both finished within 5 s, but the shipments missed their p99 of 250 ms by far.** Those runs had 24 nodes and a generator alone on 32 cores of the EPYC, at `6c9580b`,
with shipments at half the score of 3 nodes. The second run of each kind had only 50,000 residents per node, for lack of time.

```sh
millrace bench storm  --timers 2000000     --nodes 24 --rate 33660 --duration 30s
millrace bench fanout --subscribers 500000 --nodes 24 --rate 33660 --duration 30s
```

| | storm 1 | storm 2 | fan-out 1 | fan-out 2 |
|---|---|---|---|---|
| last timer or delivery, ms | 3,186 | 2,514 | 1,894 | 1,841 |
| shipments' worst p99, ms | **9,536** | **8,823** | **4,837** | **5,050** |
| the same in the 10 s before | 271 | 1,739 | 92 | 203 |
| latest timer of a shipment, seen by a client, ms | **8,480** | **8,137** | 2,229 | 2,088 |
| starts refused, of 1,011,708 | 7,448 | 572 | 0 | 0 |
| the burst's jobs took, s | 43 | 42 | 8 | 8 |
| the generator behind schedule: mean, most, ms | 542, 2,695 | 62, 1,195 | 10, 373 | 10, 376 |

No timer was early, and no delivery was missed or made twice. The p99 kept rising after each burst, while workers completed the jobs that it had created. **After the storms, a client saw shipments' timers
over 5 s late.** That figure includes a read, and reads then took 4.7 s at p99. The times in the journals were not kept.

We do not know how much of this is due to the engine. On average the nodes used 50 to 60% of their cores, and the one generator used 55 to 64% of its eight. Yet the generator fell behind its schedule, which makes the latencies look worse
and the 5 s look easier. In the storms, the machine's cores had 204 and 162 s of steal time in all, against about 10 s in the fan-outs. On 3 nodes with the same load
per node, the p99 was [100 to 163 ms](../storms.md#where-it-stands) in quiet runs.

**On 12 separate one-core machines,** at `510def9`, a storm and a fan-out began at the same instant, while a machine that led a shard lost power for 12 s. The generator talked to the other eleven.
The cluster held 2.4 million residents, which were not cold, and carried 3,000 shipments a second, or about half its score. The size of a burst is given as a multiple of the reference workload's share for one node, which is 5,000 timers and 1,250 subscribers.
The table lists all the runs in order, on one cluster.

```sh
millrace bench bursts --address … --rate 3000 --duration 30s --residents 0 --timers 120000 --subscribers 30000 --start-at …
```

| size of the burst | `verify` beside it | latest timer, by journal | seen by a client | last delivery | shipments' p99 | starts refused |
|---|---|---|---|---|---|---|
| 2× | **P5 broken,** all else held | **8,125 ms** | **8,522 ms** | **6,958 ms** | 432 ms | 6% |
| 2× | no | 3,904 ms | 4,200 ms | 3,763 ms | 301 ms | 1% |
| 4× | no | **9,187 ms** | **9,541 ms** | **7,733 ms** | 474 ms | 7% |
| 2× | stopped after a profile | **5,744 ms** | **6,013 ms** | **5,399 ms** | 677 ms | 5% |
| 1× | **P5 broken,** all else held | **6,311 ms** | **6,280 ms** | **5,732 ms** | 1,465 ms | 3% |
| 3× | no | **7,407 ms** | **7,705 ms** | **6,650 ms** | 375 ms | 4% |

**With [`verify`](../../docs/verify.md) running beside it, the cluster missed the contract's 5 s for timers (P5), even at the smallest size.** Without `verify`, the largest multiple that held is two, in one run. No run kept the p99 within 250 ms.
The 1,465 ms comes from a generator that began late. Nothing was early, lost or delivered twice.

The failover is not the cause. In the two runs whose logs were read, a new leader was in place after about a second. In the first five runs, by the nodes' own counts, every timer that was over 5 s late was on one of the two slowest
machines, and neither of those shared a shard with the lost one. `verify` adds its own instances, searches, floods of starts and index rebuilds, and it reads the whole change feed. With it, one of the two machines was 96% busy before the storm. In
5 s of a burst, its node got 2.35 s of the core. Of that time, 0.18 s went to the timers and deliveries of the shard that it leads, and 0.45 s to those of the two shards that it follows. So its followers were mostly not
yielding to its leader. They stop yielding when they are 1.5 s behind, which may be the reason. [The journal](../storms.md) records what was tried then.

**With the [scheduling of flows](../2027-01-01-flows.md), the 5 s held three times in a row,** at `c687b73`. The machines were lost before the verdict of `verify` on the third run had been read. These runs had the same command, twice the reference size and `verify` beside them.
They ran on twelve other machines, and the old build was not run there, so faster machines may explain a part of the gain.

| run | `verify` | latest timer, by journal | seen by a client | last delivery | p99 of starts | p99 of job results | starts refused |
|---|---|---|---|---|---|---|---|
| 1 | held | 3,916 ms | 3,993 ms | 2,848 ms | **422 ms** | **1,767 ms** | 3.9% |
| 2 | held | 3,566 ms | 3,703 ms | 2,739 ms | **397 ms** | **1,399 ms** | 2.8% |
| 3 | its verdict was lost | 3,180 ms | 3,328 ms | 2,852 ms | **275 ms** | **922 ms** | 2.1% |

The shipments' p99 missed 250 ms in those runs, when all job results shared one flow.

**At `4c67496`, every promise held three times in a row, and so did the 250 ms.** These were twelve more machines with 2.4 million residents, and the command and the size were the same. The lost machine's unsynced writes were dropped.
`verify --own-only` ran beside each, and its [verdicts](results/README.md) are kept.

| run | `verify` | latest timer, by journal | seen by a client | last delivery | worst p99 | starts refused |
|---|---|---|---|---|---|---|
| 1 | held | 3,553 ms | 3,537 ms | 3,225 ms | 221 ms | 1.4% |
| 2 | held | 2,262 ms | 2,337 ms | 2,343 ms | 154 ms | 0.5% |
| 3 | held | 3,750 ms | 3,380 ms | 2,546 ms | 156 ms | 1.3% |

## Ten million residents

Three nodes ran on one core of the Xeon each, at `510def9`, and each was limited to 4 GiB including its page cache. Other tests used the other cores and the same disk. Of the residents, 15% waited for timers.
They were loaded onto a file system in memory (`--residents 3333334`, at 24,726 a second) and then copied to the disk. They were not read back.

| | |
|---|---|
| disk for each resident and replica | 1,127 bytes |
| memory | 70 MiB after a restart, 1.3 GiB at most |
| idle, three minutes after a load | 0.9 to 1.1% of a core, and no reads from disk |
| in the first minute after a restart | 1 to 11% of a core, and 0.6 GB read by each node |
| restart to ready | 1.9 s for all three; 0.9 s for one after a kill, with its page cache dropped |
| highest rate within the limits, 15 s probes | 8,300 a second, **76%** of the 10,977 with the usual residents; the aim is 70% |
| CPU per shipment at 8,000 a second | 243 µs beside 238 |

The rate of 8,300 also held for 45 s. The cluster with the usual number of residents failed such holds at 10,977, 10,208 and 8,829, with a p99 of 103 to 121 ms, and was then stopped. So the machine was noisy, and neither figure is a score.
A first search, which began just after the restart, failed its first probe at 6,500 and ended at 6,288. On separate machines, `209ba94` had kept only 55%, and [the journal](../growing-stores.md) says what changed since.

## Not measured yet

We have not measured a score on more than 48 nodes, or a ten-minute hold on more than three. The peak night has not been run on 400 nodes since the changes to bursts, prefetching and relaying.
