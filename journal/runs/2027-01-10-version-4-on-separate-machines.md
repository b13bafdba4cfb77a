# Version 4 on separate machines

Date: 2027-01-10

**The peak night on 400 machines met its goal, with timers at most 1.7 s late. The goals for flatness and for eight cores were missed, and so was recovery within 10 s of an overload.** No answer was wrong, and no node counted a timer over 5 s late.
The hosts were too busy for a score to say much.

## The questions

These were written before the machines were started. One machine cannot answer them: its loopback has no delay, its cores have one speed, and these nodes do not fit on it.

1. What are the score and the capacity of 48 two-core machines, as shares of those of twelve beside them? The goals are 90% and 92%.
2. With one of the 48 at a third of its speed and three times the score offered, does goodput stay above 80% of the capacity, with no timer over 5 s late, and is all normal 10 s afterwards?
3. What do twelve eight-core machines score, beside `a46fcb10` on the same machines? The goal is 2,000 for each core.
4. Are the timers of the peak night within 2.5 s on 400 machines? The only figure is from cluster version 2. The 48 rehearse it, and the 400 are started only if that passes.
5. Does any rate keep a p99 of 100 ms on those 400?

## Method

The build was `8da50803`, unchanged, profile-guided and with default flags. Every server had a virtual AMD EPYC machine and 200,000 residents, and no machine was chosen or replaced. Memory was touched and clocks were set beforehand.
The generators steered, and no run was made without steering. A script read `/proc` and `/metrics` each second. The [reports](results/README.md) are `version-4-*`.

The three small clusters ran at the same time, for 124 core-hours. The 48 and the twelve had eight and two generators of four cores, and the eight-core machines had four of eight. The 400 came afterwards, with 25 generators of four cores, for 251 core-hours.
Each began with the control program of [the earlier runs](2027-01-10-where-the-time-goes-on-400.md#method), which sends chains of three crossings without an engine. The two-core clusters then ran the night, and after it the main job on the same data.
Rates are shipments a second for each core, and a pair is a median and a p99.

| The hosts | 12 | 48 | 12 of eight cores | 400 |
|---|---|---|---|---|
| The control's fixed loop, thousands of rounds a second for each core | 102 | 94 | 72 | 71 |
| The slowest and the quickest machine, against the mean | 0.78, 1.29 | 0.63, 1.35 | 0.82, 1.11 | 0.37, 1.47 |
| A quiet round trip, ms | 2.1 | 2.3 | 2.5 | 3.4 |
| Three crossings when quiet, ms | 5 and 20 | 7 and 28 | 6 and 105 | 23 and 91 |
| With the messages of a rate of 1,000, beside 40% of computing | 15 and 177 | 24 and 177 | 27 and 408 | 58 and 309 |
| Time that its host took from the worst generator, in the first hold or the second probe | 25% | 38% | 12% | 56% |

**The control's p99 was over 60 ms at every size, so by our own method these scores say little about the engine.** Beside the twelve of [the last run](2027-01-10-the-400-again.md) it was 33 ms. The 400 were also 28% slower at the fixed loop than that run's.

## The goals

| | Goal | Measured | Missed by |
|---|---|---|---|
| The score of 48, as a share of that of 12 | 90% | 353 of 577, or 61% | 29 points |
| Their capacity, as a share | 92% | 950 of 1,200, or 79% | 13 points |
| The score of twelve eight-core machines | 2,000 | 1,058 | 47% |
| The score of 400 | 1,000 | none found | |
| Goodput under overload, as a share of the capacity | 80% | 166% | |
| The latest timer in it | 5 s | 3.6 s | |
| Normal service after it | 10 s | 21 s | 11 s |
| The latest timer of the night on 400 | 2.5 s | 1.7 s | |

## Every run of the main job

Each rate has its worst p99 in ms, and the share of starts refused where that was over 0.1%. The first probe of a search only warms up. All rates ran once, and no score was held for the ten minutes that the method asks of a published one.

| Cluster | Run | Rates in order | Result |
|---|---|---|---|
| 12 | Probes of 15 s | 1,200 (205), 1,200 (105), 1,043 (122), 907 (106), 789 (268, 0.7%), 686 (148), 597 (119), 519 (77), 558 (92), 577 (77) | |
| | Held for 2 minutes | 577 (80) | **score 577** |
| | Probes of 20 s | 1,400 (207, 0.55%), 1,217 (108), 1,308 (127), 1,354 (236, 0.14%) | |
| | Held for 1 minute | 1,308 (207, 0.33%), 1,200 (190) | **capacity 1,200** |
| | For 40 s | 2,800 (892, 32%) | goodput 1,890 |
| | A second search | 950 (121), 950 (106), 826 (81), 888 (79), 919 (96), and 919 (133) for 2 minutes | stopped in its next hold |
| 48 | Probes of 15 s | 1,200 (326, 1.9%), 1,200 (209, 0.24%), 1,043 (156), 907 (149), 789 (144), 686 (120), 597 (148), 519 (135), 451 (125), 392 (106), 341 (87), 367 (103), 354 (86) | |
| | Held for 2 minutes | 354 (91) | **score 353** |
| | Probes of 20 s | 1,200 (222, 0.25%), 1,043 (146), 1,122 (230, 0.76%), 1,082 (193, 0.18%) | |
| | Held for 1 minute | 1,043 (166, 0.16%), 950 (157) | **capacity 950** |
| | A second search | 650 (132), 650 (100, kept), 748 (114), 699 (110), 674 (113), and 650 (116) for 2 minutes | stopped in its next hold |
| 12 of eight cores | Probes of 15 s | 1,400 (1,004), 1,400 (274), 1,217 (147, 0.13%), 1,059 (71), 1,138 (245, 0.18%), 1,098 (102) | |
| | Held for 2 minutes, with a profile of 5 s | 1,059 (94) | **score 1,058** |
| | Probes of 20 s | 1,300 (347), 1,495 (2,179, 0.78%), 1,398 (646, 0.55%), 2,500 (1,788, 24%) | capacity 1,300, goodput 1,753 |
| The same with `a46fcb10` | Probes of 15 s | 1,050 (95), 1,050 (232, 0.3%), 913 (89), 982 (116), 947 (109) | |
| | Held for 2 minutes | 913 (154, just over 0.1%), 849 (86 at the first generator) | about 850, but stopped in its check |
| | Probes of 20 s | 1,300 (195, 0.32%), 1,130 (112), 1,215 (183), 2,500 (788, 33%) | capacity 1,215, goodput 1,606 |
| 400 | Probes of 15 s | 400 (554), 400 (264), 348 (304, 0.2%), 302 (195) | stopped in the next, at 263 |

- The four runs that we stopped, at limits on time and cost, lack their last checks. No answer had been wrong until then.
- **One noisy probe sends a search far down.** Twelve missed 1,200 by 5 ms and ended at 577. In the second searches the best probes were 919 and 650, a share of 71%. The capacities' steps are 9%, so that share could be 73 to 87%, and it is 80% by the probes.
- A generator fell over 5 ms behind its plan in the last three probes of 20 s of `8da50803` on eight cores, at 2,800 on twelve, and in the first probe on 400. Those p99s are void.
- The two builds ran once each on the eight-core machines, and not alternately. Their difference is within the noise between probes.

## Where the time goes

Times in a list are for half of the machines, for 90%, and for the last. The limit is [that of the last run](2027-01-10-the-400-again.md#the-table), and was not counted again: 4,100 on twelve, and 3,600 with relays.

| | 12 | 48 | 12 of eight cores | 400 |
|---|---|---|---|---|
| **How long it took** | | | | |
| Best goodput, and how many times more the limit is | 1,890, 2.2 | 1,573 with a slow machine, 2.3 | 1,753, 2.3 | not tried |
| Forming, until `/readyz`, s | 2.1, 2.3, 2.3 | 1.9, 2.1, 2.1 | 2.5, 2.6, 2.6 | 2.7, 2.7, 3.1 |
| Loading, s | 43, 43, 43 | 49, 49, 49 | 16, 16, 16 | 76, 76, 77 |
| Restarting all nodes cold, s | 3.5, 4.3, 5.2 | 1.8, 2.4, 4.8 | | 3.4, 5.0, 10.2 |
| **The rest is at this rate** | 1,200 | 950 | 1,059 | 400 |
| The last end after the last start, where 5 s is the least, to the second | 5, 5, 5 | 6, 6, 6 | 6, 6, 6 | |
| A start, ms | 40 and 145 | 44 and 108 | 30 and 65 | p99 237 |
| A publication, ms | 62 and 190 | 69 and 157 | 45 and 94 | p99 264 |
| **What the machines did,** % of their cores | | | | |
| Computing: the engine's own code | 37 | 35 | 39 | 28 |
| Sending and writing: its system calls | 11 | 11 | 9 | 11 |
| Sending: the network's tunnel process | 9 | 9 | 5 | 9 |
| Soft interrupts, kernel threads and our script | 13 | 12 | 6 | 9 |
| Waiting for the host, and the worst machine | 3, 6 | 3, 19 | 5, 11 | 13, 61 |
| Idle with the disk in use, and idle otherwise | 2, 22 | 2, 23 | 3, 30 | 3, 22 |
| *Not shares of the cores:* the control loops had work, % of the time | 55 | 56 | 30, and 62 in three lanes | 47 |
| Cores used by the mean node, and the busiest | 0.96, 1.03 | 0.92, 1.08 | 3.9, 4.4 | 0.78 |
| µs of the engine for a shipment, and of the machine | 402, 588 | 490, 714 | 456, 561 | 977, 1,442 |
| KB sent for it, and times relayed | 10, 0 | 13, 19 | 9, 0 | 16, 42 |
| **What a write to another node waited for,** mean ms, and of those over 60 ms | | | | |
| The mesh | 12, 28 | 21, 37 | 15, 39 | 33, 47 |
| The leader's queue | 6, 12 | 5, 10 | 3, 8 | 7, 10 |
| The commit | 9, 22 | 8, 17 | 6, 25 | 9, 15 |
| Applying | 5, 22 | 4, 17 | 2, 15 | 3, 8 |

The waits are from `millrace_timed_write_seconds_total`, which samples one write in 16. The machines finished each phase together, apart from the restarts, whose tail we did not look into.

## Overload on 48

Three times this score would not have been an overload, so `bench overload` offered 2,800 for 40 s. That is three times the 934 that cluster version 2 scored, and 2.9 times this capacity.
A real-time process took two of every three milliseconds from both cores of one machine, from just before the run until its end.

- The goodput was 1,573, and 42% of the starts were refused. Of 13.6 million job results and publications, 1,635 were refused and 2,393 timed out at the first attempt.
- The slow machine passed all its leads on, its replicas reported a delay of up to 8.4 s, and no store was copied.
- Refusals ended 4 s after the overload. The nodes' mean time for a publication was 52 ms in the third second, against 48 at a similar rate before.
- **The benchmark counts 21 s.** It waits until each generator has seen three seconds in a row with a p99 within 100 ms, at a rate of 467. Judging by the starts that still came, half had recovered after 9 s, and the last two took 21.
  The first search had shown 125 ms at 451 without any overload, so this run cannot tell slow recovery from noise. The goal is not shown.

## The nights

Each was `bench night load` and `bench night run --duration 90s`. The nodes were restarted in between, and their page caches were dropped then and 15 s before the due time. One node was frozen with SIGSTOP at that time. `verify` did not run beside them.

| Nodes | Latest timer | Last delivery | p99 outside the failover | p99 of the whole night | Journals read |
|---|---|---|---|---|---|
| 12 | 0.7 s | 0.9 s | 65 ms | 95 ms | 72,564 |
| 48 | 1.4 s | 1.0 s | 99 ms | 129 ms | 289,652 |
| 400 | 1.7 s | 1.4 s | 191 ms | 320 ms | 2,417,765 |

All three kept the night's limits. **The latency on 400 was worse than that of cluster version 2,** which had 100 and 108 ms outside the failover, on other machines. Seven single seconds outside it had a p99 over 250 ms, five of them after the caches were dropped.
By the nodes' own histograms, half of the 400 had all their timers within 0.25 s, nine in ten within 0.5 s, and all but two within 1 s. Those two fired 2,330 timers later than that. We take them for the heirs of the frozen node's shards, but did not check.
In the storm's two seconds the mean machine was 27% idle.

**A second night on 400 is void.** The first one's check took two minutes, and ended 15 s after the second storm was due. One generator was far behind in it, and had reported healthy nodes as lost. That storm fired without shipments, with no timer over 2.5 s late by the histograms.
Our script then froze another node for 46 s, and we stopped the run before it began. Its 2 million jobs and 500,000 subscribers still waited during the probes on 400, which began 15 s after that node woke, with cold caches.

## What is in the way

1. **For the scores, the tail that the hosts and the mesh add.** At their scores the two-core machines were 37 to 39% idle. The p99 of 48 stayed between 120 and 156 ms from 451 to 1,043, while one generator lost 60% of its time.
   The engine's part is the relays. A write spent 15 ms in the mesh at the score of 48, and 7 at that of twelve, while its other stages took 12 and 13.
2. **For the capacity, the cost of relaying, and early refusals.** At 2,800 a shipment took 525 µs of a machine on 48 and 436 on twelve, and the goodput of 48 was accordingly 83% of theirs. At 1,200 it took 586 to 621, and 542 to 588.
   Both sizes refuse over 0.1% with a fifth of their time idle, at about two thirds of their goodput. We did not trace those refusals. They did not rise steadily with the rate.
3. **For eight cores, the CPU time of a shipment.** A rate of 2,000 allows 500 µs of a machine with none idle. It took 561 at the score and 402 at the highest goodput, where the lanes were 80% busy, a fifth of the time was still idle, and a link's round trip took 76 ms.
   **This build took a third more CPU time than `a46fcb10` there.** In probes at about 1,050 the engine took 443 µs for a shipment, against 325 to 336. It was 315 against 301 at 2,500. The disk was busy for 45% of the time, against 20%. We suspect the lanes' smaller batches, but did not run without them.
   In the hold's profiles, the stores took 30%, replication 24%, the shard 15%, allocating 8%, routing 7%, the interpreter 6% and the gateway 5% (`scripts/profile-parts.sh`).
4. **For 400, the hosts first.** A tenth of the machines lost over 40% of their time, and the p99 was already 191 ms at the night's rate of 12.5. The mesh is 33 of a write's 53 ms.

## Trial runs

The scripts first ran on six local nodes, with both builds and no wrong answer.
