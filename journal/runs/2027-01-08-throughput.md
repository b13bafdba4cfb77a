# Throughput on one machine

These ran on a virtual machine with 32 AMD EPYC cores and one disk, which did nothing else. Each cluster had three one-core nodes with default flags and 200,000 residents
each, and a generator on five more cores. The rows are those of `scripts/bench-table.sh`, and the full reports were not kept. Latencies are in ms, as p50/p99.
No answer was wrong. `5c48dae` had the best score so far, but acknowledged a job's result and a publication before their consequences were in place, which gave wrong answers elsewhere.

## Before the second round of speed work

Each run lasted two minutes. The clusters of a round ran at the same time, and the two builds changed cores from round to round. One generator drove both, with `--binary`.

| Round | Build | Offered a second | Limits | Starts refused | µs a shipment | Worst p99 | Start | Publication | Nodes busy |
|---|---|---|---|---|---|---|---|---|---|
| 1 | `5c48dae` | 8,400 | missed | 1,992 | 277 | 79 | 38/79 | 38/79 | 76% |
| 1 | `ae02345` | 6,600 | kept | 0 | 345 | 70 | 16/46 | 24/70 | 74% |
| 1 | `ae02345` | 7,500 | kept | 0 | 313 | 81 | 19/53 | 28/81 | 76% |
| 1 | `ae02345` | 8,400 | kept | 0 | 293 | 95 | 23/60 | 35/95 | 80% |
| 2 | `5c48dae` | 8,400 | kept | 0 | 213 | 57 | 32/57 | 32/57 | 58% |
| 2 | `ae02345` | 7,500 | kept | 0 | 280 | 50 | 11/33 | 16/50 | 68% |
| 3 | `5c48dae` | 8,400 | kept | 0 | 218 | 62 | 33/62 | 33/62 | 60% |
| 3 | `ae02345` | 7,500 | kept | 0 | 283 | 71 | 12/46 | 17/71 | 69% |

**Four clusters disturb each other,** although no core is shared. A shipment took 11 to 29% more CPU time than with two, and loading the residents took half as long again.
The costs of the two builds cannot be compared here, because the later one spends spare time on shorter batch intervals.

## Probes, and Restate

These are probes of 15 s with 20,000 residents a node, two clusters at a time, as rate and worst p99. Each search was cut short, and its first probe, which warms up, is left out.

| Build and protocol | Probes |
|---|---|
| `d6688f3`, stream | 11,000: 108; 9,565: 122; 8,318: 68; 8,941: 89; 9,253: 91 |
| `5c48dae`, stream | 11,000: 69; 12,650: 339; 11,825: 93; 12,238: 121 |
| `d6688f3`, Zeebe | 8,000: 127; 6,957: 89; 7,478: 179 |
| `d6688f3`, REST | 6,500: 191; 5,652: 137; 4,915: 80 |

Restate 1.7.12 had three nodes on the first three cores. At 400, 550, 700 and 850 a second for 30 s, its worst p99 was 72, 306, 1,392 and 4,007 ms, and a shipment took 7.2, 5.7, 5.2 and 5.3 ms of CPU time.

## After the second round of speed work

The one-core runs lasted two minutes, in pairs as above. Each round's rate went up or down by whether the last had kept the limits. The six-core runs had the machine to themselves, for 30 s with 20,000 residents a node.

| Round | Build | Offered a second | Limits | Starts refused | µs a shipment | Worst p99 | Start | Publication | Nodes busy | KB written a shipment |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `f4cdcf2` | 10,000 | missed | 0 | 247 | 175 | 24/94 | 36/175 | 80% | 9.1 |
| 1 | `5c48dae` | 11,000 | missed | 14,376 | 234 | 130 | 43/130 | 43/129 | 83% | 14.8 |
| 2 | `f4cdcf2` | 9,100 | missed | 0 | 252 | 109 | 17/67 | 26/109 | 75% | 9.1 |
| 2 | `5c48dae` | 10,000 | kept | 0 | 217 | 74 | 36/74 | 37/74 | 70% | 16.1 |
| 3 | `f4cdcf2` | 8,600 | kept | 0 | 259 | 86 | 16/54 | 23/86 | 72% | 9.0 |
| 3 | `5c48dae` | 10,500 | kept | 0 | 209 | 82 | 37/82 | 37/82 | 72% | 15.8 |
| six cores | `f4cdcf2` | 48,000 | missed | 0 | 299 | 251 | 40/135 | 70/250 | 74% | 7.6 |
| six cores | `f4cdcf2` | 42,000 | kept | 0 | 302 | 84 | 22/50 | 38/84 | 65% | 7.8 |
| idle | `f4cdcf2` | 30 | kept | 0 | | 7.3 | 2.3/6.4 | 3.2/4.6 | 15% | |
| idle | `f4cdcf2` | 30 | kept | 0 | | 7.4 | 2.3/5.3 | 3.2/5.2 | 16% | |

**The score is 82% of `5c48dae`'s, where the goal was twice that.** It ends at the p99 of job results and publications, which wait for two commits, while a quarter of each core is still idle. Six-core nodes reach 81% of it for each core.

### The hold, and what ran beside it

These ran on another machine, whose host kept its cores waiting for 2,920 s while they ran for 5,220 s. In each round above they had waited for under 2 s. Everything missed the limits, even half the score, so the runs cannot tell how
much of that is the engine's. There was no time to repeat them. The hold was interrupted during its census, having found nothing wrong. The others lasted 40 s, with 60,000 residents a node, and `chain` was not reached.

| Run on `f4cdcf2` | Offered a second | Starts refused | µs | Worst p99 | Start | Publication |
|---|---|---|---|---|---|---|
| The hold of ten minutes | 7,800 | 152,318 | 338 | 452 | 48/188 | 77/452 |
| Half the score | 4,200 | 0 | 497 | 247 | 33/146 | 51/247 |
| Zeebe | 6,600 | 13,742 | 510 | 10,478 | 1,290/10,478 | 544/7,246 |
| Zeebe | 5,900 | 0 | 517 | 13,189 | 1,401/13,189 | 381/9,757 |
| REST | 5,100 | 32,727 | 616 | 2,273 | 624/1,675 | 917/1,841 |
| REST | 4,600 | 16,587 | 624 | 1,966 | 720/1,849 | 878/1,966 |
| `early` | 6,900 | 0 | 337 | 137 | 33/72 | 38/108 |
| `mixed` | 5,600 | 0 | 472 | 244 | 63/224 | 100/244 |
| `mixed` | 4,500 | 0 | 520 | 168 | 43/148 | 65/168 |

The waits of over 10 s through Zeebe's protocol, with nodes only 60% busy, were [later traced](../2027-01-08-way-of-a-request.md) to the limit on a connection's calls. After the hold, one node's stores had 5,246 MiB for 5.13 million instances, which is 1.07 KB each, and 9.0 KB had been written for a shipment.

## After the third round of speed work

The build was `b052afc`. There were two machines, whose memory was touched beforehand, and whose hosts withheld under 0.4% of the CPU time. An earlier rehearsal, on a host that withheld about half, missed every limit and is left out.

On the first machine, the two builds ran side by side for two minutes, and changed cores from round to round. The third round was dearer for both.

| Round | Build | Offered a second | Limits | Starts refused | µs a shipment | Worst p99 | Start | Publication | Nodes busy | KB written a shipment |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `b052afc` | 11,800 | missed | 0 | 213 | 131 | 23/72 | 33/131 | 82% | 9.1 |
| 1 | `5c48dae` | 10,800 | missed | 3,828 | 222 | 104 | 41/104 | 41/100 | 78% | 15.6 |
| 2 | `b052afc` | 10,700 | missed | 1,433 | 225 | 71 | 19/42 | 27/71 | 78% | 9.1 |
| 2 | `5c48dae` | 9,800 | kept | 0 | 223 | 70 | 37/70 | 37/70 | 71% | 16.3 |
| 3 | `b052afc` | 10,100 | missed | 786 | 248 | 110 | 21/60 | 31/110 | 81% | 9.0 |
| 3 | `5c48dae` | 10,200 | missed | 8,673 | 241 | 113 | 41/113 | 41/110 | 80% | 16.0 |

**The two builds are now about level, where the goal was a factor of two.** The later one kept the limits in none of these rounds, whose first rate was too high. Why it refused 0.11% of the starts in the second was not found out.

On the second machine, the hold ran beside the next five rows in turn, whose generator had nine cores. The six-core runs had the machine to themselves. Runs of 30 s had 20,000 residents a node.
Only one rate was tried for each of the first six rows, so they are lower bounds.

| Run | Offered a second | Limits | µs | Worst p99 | Start | Publication | Nodes busy | KB written |
|---|---|---|---|---|---|---|---|---|
| The hold of ten minutes | 9,000 | kept | 254 | 63 | 16/39 | 23/63 | 76% | 9.7 |
| Two minutes | 9,800 | kept | 240 | 53 | 17/34 | 24/53 | 76% | 9.0 |
| Zeebe, two minutes | 6,900 | kept | 378 | 98 | 21/58 | 31/98 | 85% | 9.1 |
| REST, two minutes | 5,300 | kept | 482 | 81 | 15/48 | 25/81 | 83% | 9.3 |
| Half the score, 30 s | 4,900 | kept | 438 | 31 | 9/21 | 13/31 | 64% | 13.0 |
| `early`, 30 s | 7,900 | kept | 312 | 55 | 15/31 | 17/44 | 74% | 8.9 |
| Six cores, 30 s | 50,000 | kept | 260 | 79 | 24/48 | 41/79 | 67% | 7.9 |
| Six cores, 30 s | 55,000 | missed | 249 | 102 | 29/60 | 51/102 | 71% | 8.0 |

None of these refused a start. Against 9,800, `early` has 81% by what was offered, and 78% by the 7,670 a second that it completed. Six-core nodes have 85% for each core. Both compare a short run with a longer one, which flatters them.

These are probes of 7 s with 1,000 residents a node, as rate and worst p99. Each search was cut short, and its first probe and its interrupted one are left out. Those of `55b86ba7` ran on the second machine, and the others on the first.

| Build and workload | Probes |
|---|---|
| `b052afc`, Zeebe | 8,400: 532; 7,304: 48; 7,852: 99 |
| `b052afc`, REST | 6,500: 336; 5,652: 72; 6,076: 79 |
| `b052afc`, `chain` | 3,600: 244; 3,130: 30; 3,365: 69; 3,483: 71 |
| `55b86ba7`, `chain` | 2,000: 70; 2,300: 120; 2,150: 83; 2,225: 84, and 115 in its interrupted repeat |
| `b052afc`, `mixed` | 6,500: 150; 5,652: 48; 6,076: 98 |
| `55b86ba7`, `mixed` | 3,000: 101; 2,609: 143; 2,268: 78; 2,439: 137 |

So `chain` has 1.6 times its first release's rate, and `mixed` 2.7 times.

## After the fourth round of speed work

The build was `eb20d62`, with a new profile. `scripts/bench-throughput.sh` made all these runs on one machine, whose memory was touched beforehand. The generators had 9 and 17 cores.
In the three rounds the builds ran side by side for two minutes, and changed cores each time. The host withheld next to nothing.

| Round | Build | Offered a second | Limits | Starts refused | µs a shipment | Worst p99 | Start | Publication | Nodes busy | KB written a shipment |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `eb20d62` | 11,500 | missed | 0 | 209 | 105 | 20/56 | 29/105 | 78% | 9.0 |
| 1 | `5c48dae` | 10,000 | kept | 0 | 219 | 67 | 36/67 | 36/67 | 71% | 15.9 |
| 2 | `eb20d62` | 10,100 | kept | 0 | 225 | 61 | 16/37 | 23/61 | 74% | 8.7 |
| 2 | `5c48dae` | 10,600 | kept | 0 | 213 | 73 | 37/73 | 37/73 | 74% | 15.5 |
| 3 | `eb20d62` | 10,800 | missed | 62,573 | 223 | 630 | 18/349 | 28/630 | 75% | 8.6 |
| 3 | `5c48dae` | 11,200 | missed | 44,675 | 208 | 413 | 39/280 | 39/413 | 74% | 15.4 |

**The best rate that was kept is 95% of `5c48dae`'s, where the goal was twice that.** Both clusters stalled in the third round, with their usual medians. That suggests their shared disk, but the cause was not found out.

The hold ran beside the other rows in turn, while the host withheld 0.6% of the CPU time. Runs of 30 s had 20,000 residents a node.

| Run | Offered a second | Limits | Starts refused | µs | Worst p99 | Start | Publication | Nodes busy | KB written |
|---|---|---|---|---|---|---|---|---|---|
| The hold of ten minutes | 9,600 | kept | 0 | 241 | 93 | 18/53 | 26/93 | 77% | 9.4 |
| Zeebe, two minutes | 7,700 | missed | 245 | 346 | 145 | 25/76 | 38/142 | 87% | 9.0 |
| REST, two minutes | 6,900 | missed | 57,483 | 439 | 507 | 37/157 | 63/358 | 92% | 8.3 |
| Half the score, 30 s | 5,100 | kept | 0 | 389 | 26 | 8/17 | 12/26 | 59% | 12.1 |
| `early`, 30 s | 8,300 | kept | 0 | 273 | 47 | 13/27 | 15/38 | 69% | 9.1 |
| `mixed`, 30 s | 5,100 | kept | 0 | 428 | 64 | 15/53 | 20/64 | 70% | 13.5 |
| `chain`, 30 s | 2,700 | kept | 0 | 850 | 51 | 21/51 | | 77% | 50 |
| Nearly idle, 10 s | 30 | kept | 0 | | 5 | 1.7/3.4 | 2.8/4.8 | 15% | |

After the hold, one node's stores had 6,556 MiB for 5,758,896 shipments and 600,000 residents, or 1.08 KB each. Against 10,100, `early` has 82% by what was offered, and just under 80% by the 8,068 that it completed.
That compares a short run with a longer one, which flatters it. Six-core nodes were not run again.

The last runs are void, because the host withheld over a third of the CPU time. Restate, on the hold's cores, had a p99 of 361 ms at 400 a second and of 2,504 ms at 550, with 6.4 ms of CPU time a shipment.
Beside it, Zeebe's protocol and REST were overloaded at 8,400.

## Finding the rates, with Restate

These ran on one machine, whose host withheld under 0.1% of the CPU time. Two clusters ran at a time, for a minute each with 20,000 residents a node. `11ca5104` has the engine of `84509c72`.

| Build | Run | Offered a second | Limits | Starts refused | µs | Worst p99 | Start | Publication | Nodes busy |
|---|---|---|---|---|---|---|---|---|---|
| `55b86ba7` | `chain` | 1,800 | kept | 0 | 1,344 | 83 | 42/82 | | 81% |
| `55b86ba7` | `chain` | 1,900 | missed | 0 | 1,311 | just over 100 | 45/100 | | 83% |
| `55b86ba7` | `mixed` | 2,300 | kept | 0 | 597 | 80 | 19/40 | 35/80 | 45% |
| `55b86ba7` | `mixed` | 2,400 | missed | 0 | 662 | 103 | 21/51 | 41/103 | 52% |
| `11ca5104` | Zeebe | 7,300 | kept | 0 | 355 | 68 | 19/40 | 29/68 | 82% |
| `11ca5104` | REST | 6,200 | missed | 1,921 | 440 | 202 | 25/104 | 38/202 | 86% |
| `11ca5104` | `early` | 9,300 | kept | 0 | 246 | 59 | 15/33 | 17/46 | 73% |
| `11ca5104` | `chain` | 3,100 | kept | 0 | 777 | 77 | 27/76 | | 81% |
| `11ca5104` | Nearly idle, 10 s | 30 | kept | 0 | | 5.1 | 1.8/3.0 | 2.9/4.3 | 16% |
| `11ca5104` | The same | 30 | kept | 0 | | 6.2 | 2.0/3.4 | 3.1/6.2 | 17% |

A run of `mixed` on `11ca5104` was cut off without figures. Restate 1.7.12 had three nodes on the first three cores, and its service and driver 13 more. At 400, 500 and then 450 a second for 30 s, its worst p99 was 69, 241 and 66 ms.
A shipment took its nodes 7.3, 6.4 and 6.7 ms of CPU time, and its service 2.3 to 2.7 more.

## Every row on one build

The build was `19c722c8`, on another machine of the same kind. Until the last two runs, its host withheld under 0.3% of the CPU time. In the three rounds the builds ran side by side for two minutes, and changed cores each time.

| Round | Build | Offered a second | Limits | Starts refused | µs a shipment | Worst p99 | Start | Publication | Nodes busy | KB written a shipment |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `19c722c8` | 10,800 | missed | 585 | 224 | 102 | 20/56 | 30/102 | 79% | 8.7 |
| 1 | `5c48dae` | 10,600 | kept | 0 | 221 | 81 | 39/81 | 39/81 | 76% | 15.6 |
| 2 | `19c722c8` | 10,000 | missed | 833 | 254 | 120 | 24/63 | 37/120 | 83% | 8.7 |
| 2 | `5c48dae` | 11,200 | missed | 20,296 | 243 | 140 | 49/138 | 50/140 | 87% | 14.1 |
| 3 | `19c722c8` | 9,300 | kept | 0 | 257 | 75 | 19/44 | 28/75 | 77% | 8.5 |
| 3 | `5c48dae` | 10,900 | missed | 4,780 | 232 | 96 | 43/93 | 43/96 | 82% | 15.3 |

**The best rate that was kept is 88% of `5c48dae`'s, where the goal was twice that.** The later rounds were dearer for both builds, and `5c48dae` kept its rate in the first.

The hold ran beside the next five rows in turn. Runs of a minute or 30 s had 20,000 residents a node. One node was profiled for a minute of the hold, and for 30 s of Zeebe's shorter run.

| Run | Offered a second | Completed | Limits | µs | Worst p99 | Start | Publication | Nodes busy | KB written |
|---|---|---|---|---|---|---|---|---|---|
| The hold of ten minutes | 8,600 | 8,599 | kept | 257 | 62 | 16/38 | 23/62 | 73% | 9.2 |
| Zeebe, two minutes | 7,300 | 7,303 | kept | 345 | 88 | 19/51 | 29/88 | 82% | 8.7 |
| REST, two minutes | 5,700 | 5,700 | missed | 444 | 115 | 20/66 | 31/115 | 83% | 9.0 |
| Zeebe, a minute | 8,100 | 8,088 | kept | 320 | 83 | 20/47 | 30/83 | 83% | 8.4 |
| REST, two minutes | 5,300 | 5,298 | kept | 460 | 72 | 17/43 | 26/72 | 79% | 8.8 |
| Half the score, a minute | 4,700 | 4,695 | kept | 408 | 25 | 9/17 | 13/25 | 60% | 11.0 |
| Six cores, a minute | 47,500 | 47,444 | kept | 261 | 84 | 23/50 | 39/84 | 66% | 8.6 |
| Nearly idle, 10 s | 30 | 29 | kept | | 5.9 | 1.8/4.0 | 2.8/4.3 | 16% | |
| `chain`, 30 s | 2,900 | 2,908 | kept | 855 | 86 | 34/86 | | 83% | 49 |
| Six cores, 30 s | 50,400 | 27,533 | void | 379 | 2,531 | 1,325/2,531 | 641/2,241 | 44% | |

During the last two runs together, the host withheld 613 s while they ran for 1,013. `chain` kept the limits regardless. Only the void run refused starts.
After the hold, each node's stores had 5,921 to 5,928 MiB for 5,160,219 shipments and 600,000 residents, or 1.08 KB each. Ten tasks on an idle cluster took 17.1 ms with the Go client's worker, and 22 ms through Zeebe's protocol.

### Against the previous landing

`84509c72` ran beside `19c722c8`, once for each workload, with 20,000 residents a node. All six runs kept the limits, and **the costs agree within about 1%.** Each cell has the earlier build first.

| Run | Offered a second | µs | Worst p99 | KB written |
|---|---|---|---|---|
| `shipments`, 20 s | 10,000 | 273, 273 | 91, 81 | 7.5, 7.1 |
| `early`, a minute | 7,900 | 287, 290 | 55, 58 | 8.6, 9.2 |
| `mixed`, a minute | 5,400 | 417, 416 | 69, 68 | 12.2, 12.2 |

Both builds completed 7,786 a second of `early`, and about 5,220 of `mixed`.
