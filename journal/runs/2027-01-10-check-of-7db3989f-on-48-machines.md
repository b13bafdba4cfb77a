# An independent check of `7db3989f` on 48 machines

Date: 2027-01-10

**No acknowledged write was lost or doubled, and no node panicked, halted or logged an error.** The check found two bugs of availability: live shards that some nodes could not reach across a partition, and a replaced disk that took 112 s to be ready.

It asked whether the promises hold at 70% of the capacity through ten kinds of fault, whether machines that are added at the peak add throughput, and what hard traffic does.
The machines were 48 virtual servers of two cores, six generators and one recorder of four cores each, for 106 core-hours. Their traffic went through tunnels that use their own cores, and their speeds can differ by a factor of two.
*Withheld* is the share of the servers' time that their hosts took, as the mean and the worst machine. Every run was made once.

## Faults on 48 machines at 64,000 shipments a second

Each node had 200,000 residents. The load ran for twelve minutes, and three checkers watched it. None found a wrong or lost answer:

- `bench shipments` checked all 44,401,974 accepted shipments and the cluster's totals.
- The *witness*, a REST client with its own checker, followed 79,569 instances. It found none of 741 refused starts stored.
- `verify --own-only` held every promise that it examined, on 57,315 instances. Its latest timer with a live quorum was 1.5 s late.

Each row covers the fault and about 20 s after it. The timer is the latest of all, by the bucket of the nodes' histograms. The p99 is that of the witness's attempts to write, through random nodes including the faulty ones. *Ready* is `/readyz` after the fault's end.

| Fault | Latest timer | Starts refused | Results and messages refused | Writes with 504 | p99, ms | Ready after | Withheld, % |
|---|---|---|---|---|---|---|---|
| None | 0.5 s | 0.8% | 0 | 0 | 243 | | 9, 65 |
| One loses power for 15 s | 1 s | 0.7% | 0 | 0 | 230 | 8 s | 10, 62 |
| One pauses for 15 s | 1 s | 0.4% | 15 | 165 | 250 | 1 s | 7, 60 |
| One is not heard for 15 s | 1 s | 1.2% | 8,943 | 3,625 | 249 | 6 s | 5, 41 |
| A quarter is cut off for 20 s | 5 s | 17% | 247,351 | 293,000 | 3,128 | 2 s | 4, 25 |
| A disk does 60 operations and 5 MiB a second for 25 s | 0.5 s | 0.5% | 0 | 0 | 203 | 2 s | 7, 42 |
| A loss of power and a pause in two cells, for 15 s | 1 s | 0.3% | 0 | 256 | 201 | 9 s | 5, 27 |
| The catalog's leader freezes for 15 s, and reboots | 1 s | 0.4% | 0 | 0 | 215 | 8 s | 4, 9 |
| One is destroyed, and replaced after 70 s | 2.5 s | 1.2% | 1 | 0 | 260 | **112 s** | 6, 36 |
| All lose power for 6 s | 14.9 s by the witness | 28% | 3,876 | 29,400 | 6,393 | 8, 15 and 21 s for half, 90% and all | 5, 45 |
| A rolling restart, of 15 nodes before the load ended | 2.5 s | 2.6% | 0 | 0 | 311 | 2 to 15 s each, and mostly 7 to 9 | 6, 62 |

- With one or two faulty nodes, only those nodes answered a start, a message or a result with `UNAVAILABLE` or 504.
- After the partition, refusals of starts were back under 2% within 15 s. After the blackout the full rate was back 6 s after the nodes started, and refusals were under 3% after 22 s.
- After the blackout 13 nodes missed the 10 s of G45, which is the known `follower-overruns-its-batch`. Seven replicas began a copy of their whole store then, and none installed it.

**The same load without a fault,** for 40 s. Times in a list are for half of the machines, for 90%, and for the last.

| | 48 machines |
|---|---|
| Completed a second, and the hardware's limit | 63,490 of 64,000 offered, or 661 for each core. [The limit](2027-01-10-the-400-again.md#the-table) with relays is 3,600 for each core, or 5.4 times more. It was not counted again. |
| Forming, until `/readyz`, to the second | 2, 2, 2 s |
| Loading 9.6 million residents | 59, 60, 60 s |
| The last timer after the last start, where 5 s is the least, to the second | 6, 6, 6 s |
| A start, a result and a publication, as median and p99 | 50 and 136, 76 and 166, 77 and 168 ms |
| Computing in the engine's own code | 33% of the cores |
| Sending and writing in its system calls | 11% |
| The tunnels, soft interrupts, kernel threads and the sampler | 26% |
| Waiting for the host | 7%, and 2, 29 and 41% by machine. Two generators lost 37 and 38%. |
| Idle with the disk in use, and idle otherwise | 4.5 and 20% |
| The disk, and the network | The disk was busy for 32% of the time, and a sync took 3.5 ms. A shipment sent 12 KB, in 19 relayed messages. |
| What a write waited for, as the mean of all and of those over 60 ms | The mesh 21 and 36, the leader's queue 6 and 11, the commit 10 and 17, applying 5 and 16 ms |
| Why the last were last | No machine finished a phase over a second after the others. The three whose hosts withheld 40% led nothing, and their cells' other nodes did that work. |

## Growing at the peak

24 machines carried 45,000 shipments a second for 620 s, and refused 1.4% of the starts. After 80 s, 24 more were started. All 27,466,906 accepted shipments were right, and so were the witness's 68,209 instances.

| Phase | Starts refused | The witness's p99 | Latest timer | Withheld, % |
|---|---|---|---|---|
| Before | 1.4% | 254 ms | 1 s | 7, 63 |
| Growing to 48 | 3.5%, and 13% in the worst 3 s | 324 ms | 2.5 s | 6, 55 |
| The 40 s afterwards | 0.3% | 211 ms at most | 1 s | 8, 49 at most |
| Draining six at once, the first 160 s | 0.7% | 166 ms | 2.5 s | 5, 32 |
| The next 160 s | 0.9% | 217 ms | 3.7 s by the generator | 4, 19 |

- **The moves ended.** Half were done after 43 s, nine in ten after 103 s, and all after 175 s. For about 10 s of that, 1,133 results and messages were refused and 2,950 got 504, with no fault. That is like the known `overload-refuses-live-work`.
- **The drains ended** after 83, 98, 105, 239, 247 and 351 s. The load had stopped 31 s before the last.
- **The machines added throughput.** The 42 that remained completed 87,300 a second of 90,000 offered, and refused 3.9% (withheld 6 and 37%). That run was stopped before its check, and the 24 were never offered as much.
- **Losses of power in the middle of moves lost nothing.** In a second growth from 24 to 48, at 30,000 a second, all machines lost power four times and a quarter of them twice. The moves ended after 142 s, and all 5,015,377 shipments were right (withheld 5 and 28%).

## Hard traffic

- **Twenty times the capacity.** Through Zeebe's protocol without steering, 24 machines refused 2.7% at 14,000 a second, and completed 15,400 of 24,000. Offered 300,000 a second for a minute, they completed 12,300 (withheld 16 and 27%). No result or message was refused, no timer was 5 s late, and no answer was wrong. The witness's own starts were never refused, and its p99 was 461 ms. Recovery was not timed, because the benchmark then offers a sixth of the rate, which was still an overload.
- **A storm of 120,000 timers with a signal to 100,000.** In that overload the last timer was under 3 s late, and the signal was acknowledged after 3.2 s. During the moves they took under 1 s and 1.5 s. Every journal had its event once.
- **Long holds.** Neither the twelve minutes nor the ten kept the benchmark's limits. In the second, the witness's p99 was no higher at the end than at the beginning.
- **A zone of 384 nodes.** Each machine ran eight nodes, with 350 instances a second. One zone of three was cut off for 80 s. Four writes got 503 in the first 10 s, and none later. No timer was 0.5 s late, and no signal took 4 s. Cutting off a quarter then refused only 4 reads for shards on the caller's side. The witness gave up on one instance whose side it rarely asked, and that journal proved to be whole. These machines were nearly full. Only one was sampled, and its host withheld 12 to 17%.

**Why starts are refused while a fifth of the time is idle.** The idle time is on other machines than the refusals. No metric and no log line gave a refusal's reason, so a script read them from the answers, at 90,000 a second on 42 machines.

- Of 419 refusals, 224 said that the process's timers were late, and 195 that it brings more work than the shard can do. None blamed a follower or a disk. No timer was much over a second late. By the code, `putLiveFirst` in `internal/flow/scheduler.go` also gives the first reason once requests to running instances have queued for 400 ms.
- Six nodes caused 75% of them. Those led 3.3 to 5 shards on average, where 2.5 is a fair share, and were only 8 to 13% idle. The 24 nodes that refused nothing were 13 to 28% idle, and the six drained ones 63 to 70%.
- A node whose host withholds its time passes its leads on, but only within its cell of three. That was the reason for 420 of the 687 handovers in the first run. So one slow machine overloads its two neighbours, and a start cannot go to an idle cell, because its request id fixes its shard.

## Leads that were not followed

- Whether the partition's bug also strikes the larger side of a partition, or follows from dead machines alone, as when two zones of three fail.
- Whether envelopes between shards meet it too. Messages and signals would then be late between live shards.
- The 10 s during the growth in which results and messages got 504.
- A flood through REST, recovery after the flood, arbiters, TLS, and stores that are larger than the memory.
- The log's direct writes outlast these losses of power whether or not they were synced, so the runs test only the stores' syncs.
