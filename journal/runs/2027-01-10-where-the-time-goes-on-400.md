# Where the time goes on 400 machines

Date: 2027-01-10

**The 400 machines carry about 760 shipments a second for each core, which is a quarter of their limit and half of what twelve carry. Overload still makes them collapse.**
They mostly wait for each other: the mesh and the slowest cells give way while the typical machine still has idle time. No answer was wrong.

## The questions

These were written before the machines were started. One machine cannot answer them: its loopback has no delay, its cores have one speed, and 400 nodes do not fit on it.

1. At full size, how far is the main job from the least processor time and the least latency that this hardware allows?
2. What do the machines spend their time on, which finish last, and why?
3. Does overload end within 10 s, with no timer over 5 s late? An earlier build collapsed at this size.
4. Is the second path of urgent messages worth its bytes at 3.5 hops? On 48 machines it was not.

Twelve machines run beside the 400, because the hosts' noise changes within minutes. Six machines try the scripts first.

## Method

The build was `eb22cf59`, profile-guided and with default flags. Each server had two cores and 200,000 residents. The 400 had 40 generators of four cores, and the twelve had two. All generators steered, and none was over 85% busy.
No machine was chosen. Memory was touched and clocks were set beforehand. It all took 347 core-hours, and each step ran once.

1. A control program without an engine sent chains of three crossings over a graph like the overlay. It also timed a fixed loop on each machine.
2. The clusters were formed and loaded, and `bench shipments` held 500 a second for each core for two minutes. The twelve held most of theirs while the 400 were still loading.
3. One run of 192 s rose from 500 to 1,500, on both sizes at once. One and two paths took three turns of 8 s each, at three rates.
4. After a minute's rest, `bench overload` offered 2,250 for 40 s.

Throwaway code added counters, the switch for the second path, and rates that change during a run. It checked 1% of the journals and the totals, and left out the reading of every view. A script read `/proc` and `/metrics` each second.

**None of this is a score.** The control's own p99 on 400 was 268 ms, where 60 is allowed. The hosts took 13% of the mean machine's time, and 58% of the worst one's. The machines' speeds ran from 0.27 to 1.53 of their mean, and a tenth were below 0.78.
The release scored 499 on other, quieter machines, and did not run here. So this entry does not say whether the build is better or worse than that.

## The table

Rates are shipments a second for each core. Times in a list are for half of the machines, for 90%, and for the last. A pair is a median and a p99.

| | 400 machines | Their limit | 12 machines | Their limit |
|---|---|---|---|---|
| **How long it took** | | | | |
| Best goodput, with starts refused | 761, or 813 with one path | 3,000 | 1,526 | 3,200 |
| The hold's 47.8 and 1.44 million shipments at that goodput | 78 s | 20 s | 39 s | 19 s |
| A start at 500, ms | 77 and 220 | 11, or 22 with relays | 33 and 92 | 10 |
| A job's result | 110 and 293 | 17, or 33 | 51 and 130 | 16 |
| A publication | 111 and 307 | 17, or 33 | 52 and 132 | 16 |
| A view | 65 and 195 | 10, or 21 | 29 and 81 | 9 |
| Starts refused at 500 | 0.48% | | none | |
| **When the machines finished** | | | | |
| Forming the cluster, until `/readyz` | 2.4, 2.5, 2.5 s | | 1.8, 2.0, 2.0 s | |
| Loading the residents | 149, 149, 152 s | about 21 s | 58, 59, 59 s | about 20 s |
| The last timer, after the hold's last start | 5.5, 5.6, 5.8 s | 5 s | 5.2, 5.3, 5.3 s | 5 s |
| The same after the run to 1,500 | 22.8, 23.2, 25.0 s | 5 s | | |

| **What they did,** in % of two cores | 400, forming | 400, loading | 400 at 500 | 400 at 1,000 | 400 at 2,250 | 12 at 500 | 12 at 2,250 |
|---|---|---|---|---|---|---|---|
| Computing: the engine's own code | 3 | 25 | 31 | 39 | 42 | 24 | 47 |
| Sending and writing: its system calls | 4 | 12 | 11 | 11 | 12 | 10 | 12 |
| Sending: the network's tunnel process | 2 | 11 | 10 | 11 | 10 | 9 | 9 |
| Soft interrupts, kernel threads and our script | 3 | 11 | 10 | 13 | 14 | 9 | 9 |
| Waiting for the host (steal) | 7 | 14 | 13 | 12 | 11 | 16 | 10 |
| Idle, with the disk in use | 1 | 3 | 3 | 1 | 1 | 2 | 1 |
| Idle otherwise | 83 | 22 | 20 | 13 | 11 | 28 | 11 |
| *Not shares of the cores:* | | | | | | | |
| The disk was busy, % of the time | 4 | 24 | 22 | 12 | 10 | 18 | 14 |
| The engine's threads that waited for a core | 0.2 | 1.5 | 1.6 | 2.1 | 2.2 | 1.3 | 2.1 |
| The control loop had work, % of the time | | 49 | 57 | 79 | 85 | 36 | 70 |
| µs for each accepted start: engine, machine | | 557, 871 | 841, 1,250 | 678, 1,016 | 1,004, 1,462 | 681, 1,034 | 377, 495 |
| KB sent for each | | 13 | 21 | 23 | 29 | 9 | 12 |

The phases are counted up to the 90%. The columns for 1,000 and 2,250 are the nine seconds in which profiles were taken.

| **What a request waited for,** mean ms | A start on 400 at 500 | At 1,000 | On 12 at 500 | A publication on 400 at 500 | On 12 |
|---|---|---|---|---|---|
| From the client to its node and back | 13 | 37 | 6 | 14 | 6 |
| The mesh | 44 | 114 | 13 | 60 | 13 |
| &emsp;in so many hops | 7.1 | 6.4 | 2 | 10.7 | 3 |
| &emsp;of that, waiting for a flush | 22 | 58 | | 33 | |
| The leader's queue and batch interval | 9 | 22 | 7 | 19 | 13 |
| &emsp;of that, the clock's uncertainty | 2 | 2 | 0.1 | 4 | 0.2 |
| The commit | 13 | 35 | 9 | 26 | 18 |
| &emsp;of that, a write to the log with its fsyncs | 3 | 5 | 4 | 6 | 8 |
| Applying, and waiting for that | 3 | 12 | 3 | 7 | 6 |
| Not explained | 2 | −3 | −1 | −4 | 1 |
| In all | 85 | 217 | 36 | 122 | 56 |

A start's stages are from one write in 16. A publication's are added up from those of starts and envelopes, with a crossing as half of an envelope's round trip. The waits for a flush are a hop's mean wait times the hops.

| **Why the last were last** | |
|---|---|
| Forming | Slow hosts, by a tenth of a second. The last five lost 26 to 44% of their time. |
| Loading | All waited for the slowest cell. The loader pauses while its refused starts wait, as they did in 94% of its reports, so the others were a fifth idle and ended together. The last machine lost 52% to its host, and its writes to the log took 20 ms instead of 3. |
| The hold | It had no tail to speak of. Its refusals came from a few slow cells: the worst took 435 of 500, and nine cells in ten took 493 or more. |
| Overload | A slower cell, and then a fault; see below. Its machines had 0.26, 0.51 and 0.89 of the mean speed after steal. It was the cell that had been last in the loading and worst in the hold. |

### How the limits were counted

**Processor time.** A shipment needs 206 µs at today's costs: 120 to run its commands once, 22 for two followers to store its rows, 32 for checkpoints and 32 to read its requests. Those are from the profiles of the twelve at their limit, where batches are largest.
It must also send 10.4 KB on 400 and 5.9 on 12: two copies of the log, one of each call at each hop, and the clients' answers. An earlier study found 4 µs for a KB and 115 for a packet, and a node needs about 2,000 packets a second.
After steal and packets, a machine has 1.5 cores for 248 or 230 µs a shipment. A resident is taken as 0.65 shipments, as on the twelve.
So this is the limit of today's shard code with free coordination. Cheaper commands would raise it: the bytes and packets alone would allow 18,000.

**Latency.** On quiet machines the control measured 3.3 ms for a round trip on 400, and 3.0 on 12. A start needs three: the client's, the call's and the commit's. A publication needs four and a half, and each commit adds 1 ms for the disk.
With relays, three crossings took 21 ms on quiet machines, and 5.8 on 12.

| The control's three crossings, ms | 400 | 12 |
|---|---|---|
| Quiet, with a flush every 0.25 ms | 21 and 71 | 6 and 17 |
| As many messages as a rate of 1,000 makes, with a flush every 3.8 ms | 45 and 175 | 13 and 29 |
| The same beside 40% of computing | 54 and 268 | 15 and 36 |

## Pushed to the limit

| Offered | 400: accepted | Refused | A publication, ms | Latest timer seen | Peers | Inquiries a second | 12: accepted | A publication |
|---|---|---|---|---|---|---|---|---|
| 500 | 497 | 0.6% | 112 and 316 | 2.8 s | 44 to 95 | 32 to 48 | 497 | 58 and 182 |
| 750 | 731 | 2.4% | 161 and 552 | 3.2 s | 54 | 99 | 748 | 78 and 208 |
| 1,000 | 761 | 24% | 315 and 3,700 | 17 s | 220 | 460 | 930 | 110 and 960 |
| 1,500 | 727 | 52% | 433 and 8,000 | 80 s | 330 | 650 | 1,255 | 127 and 708 |
| 2,250 | 522 | 77% | 688 and 16,500 | 110 s | 350 | 1,300 to 1,650 | 1,526 | 170 and 1,100 |

The rates up to 1,500 followed each other without a pause, so each inherits a backlog. Peers and inquiries are a node's means in single turns.

**Overload does not end on 400.** Timers were 110 s late, where 5 are allowed. No new start was offered from one second after the overload, yet 40 s later the slowest cell's timers were still 6 s behind.
Its shards went on refusing repeated starts until every generator gave up, 80 s after the overload. So this run's journals were not read. A count soon afterwards found 18,925,057 new instances, for 18,924,765 acknowledged starts and some thousands in doubt.
All had ended but 601, which waited for a worker. No snapshot was fetched this time, and no node died.

On 12, the latest timer was 1.1 s late and refusals ended after 6 s. The benchmark counted 16 s to recover, which also misses the 10 s. It asks for a p99 of 100 ms, which these machines hardly kept at that rate.

These were seen in the collapse. That they cause it is our reading, and no experiment has separated them.

1. **Slow relays are avoided only at a light load.** The slowest 40 machines relayed 48% as much as a typical one at 500, 72% at 750, and 97% at 1,000. In overload a message waited 79 ms for a flush there, and 21 elsewhere.
   A node asks to be avoided when it is held up for a fixed 6% of its time, and probably all of them then are. We did not record that flag.
2. **Late answers add work.** Nodes open connections to nearly all others, though only 16 bypasses may be in use. The router's tick and its inquiries take 9% of the engine's time, against 2% on 12.
3. **A refused start is dear.** The leader refuses it, after a crossing there and before one back. Calls and replies took 17 KB for each accepted start, against 11 at 500.
4. **The slowest follower does the most work.** It led nothing, spent 32% of its time running entries and none on write sets, and fell 47 s behind.

| Share of the engine's profiles, % | 400 at 1,000 | 400 at 2,250 | Its slowest, at 2,250 | 12 at 1,000 | 12 at 2,250 |
|---|---|---|---|---|---|
| Running entries | 24 | 17 | 32 | 30 | 32 |
| Followers' write sets, reads and leases | 10 | 8 | 0 | 13 | 15 |
| Calls and replies | 16 | 15 | 8 | 8 | 8 |
| The router's tick, and inquiries | 5 | 9 | 2 | 1 | 2 |
| Relaying, frames and peers' sockets | 17 | 14 | 16 | 12 | 10 |
| Raft and its log | 8 | 6 | 5 | 12 | 8 |
| Checkpoints and compaction | 4 | 12 | 11 | 4 | 9 |
| Gateway and frontend | 7 | 8 | 10 | 9 | 8 |
| The rest | 9 | 11 | 16 | 10 | 9 |

The columns for 400 add up every eighth node.

## One path beats two

With one path, calls and direct replies were not copied, and the verdicts of races were ignored. Pings and inquiries still took both.

| On 400 | Two paths | One path |
|---|---|---|
| A publication at 500, ms | 112 and 316 | 116 and 296 |
| Starts refused at 500 | 0.69, 0.54, 0.65% | 0.34, 0.34, 0.12% |
| KB of frames, and relayed messages, for a shipment at 500 | 19.6 and 59 | 15.7 and 43 |
| Accepted at 1,000 | 771, 749, 763 | 823, 815, 801 |
| Accepted at 1,500 | 729, 720, 731 | 888, 714, 782 |

So one path gives 7% more at 1,000, for 4 ms of the median. At 1,500 it gave 9% on average, and lost one turn. The twelve have no relays, and differed by 1 to 2% between the same turns. We had expected the second path to protect the tail among so many slow machines, and it did not.

`--weigh-every` was not tried. It needs ten busy rounds and then moves, and the machines' time was spent. No run was made without steering.

## What would gain most

These gains are estimates, except for the one path.

1. **Keep the mesh out of overload.** Refuse starts at the node that receives them, judge a slow relay against its neighbours, and bound the inquiries and new connections. Goodput at 2,250 should rise from 522 to the 760 that was carried at 1,000, or by 45%, and overload should end.
2. **Give slow cells less.** The slowest cell had 0.61 of the mean speed, throughout eight minutes, and it sets the capacity at under 500. At 750, nine cells in ten took 713 or more. So weights, or cells that mix fast and slow machines, should give about 700, or 40% more.
   A slow follower must get write sets however far it is behind.
3. **Cross the mesh less.** One path gives 7%. Calls, relays and sockets take 37% of the engine at 1,000, against 21% on 12, and half of a publication's time. Each crossing that is saved takes 20 ms from its 122, and removing half of that excess work would give 9% more.
   Overlapping the two commits would save up to 26 ms.

The disk is not in the way, and faster fsyncs would save a publication 6 ms at most.

## Trial runs

The scripts first ran on 25 local nodes, whose overload never met the 100 ms on four shared cores and was broken off. They then ran on six machines with 20,000 residents each and short turns.
Those accepted about 1,750 of 2,250, had timers at most 0.5 s late, and recovered in 7 s. Neither had a wrong answer. No turn at full size was void.
