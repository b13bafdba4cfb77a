# The 400 machines again

Date: 2027-01-10

**The load that made 400 machines collapse no longer does.** They accepted 1,490 shipments a second for each core instead of 522, no timer was over 2.4 s late, and service was normal 10 s afterwards. No answer was wrong.
Their capacity is about 875 for each core, or 70% of that of twelve. The machines were quicker than before, and **none of this is a score**: the p99 missed 100 ms at every rate.

## The questions

These were written before the machines were started. [The last run on 400](2027-01-10-where-the-time-goes-on-400.md) collapsed under overload. The same build [did not collapse on 96](../2027-01-10-the-mesh-under-overload.md#on-96-machines), so no smaller cluster can show that the changes since then have helped.

1. Does overload end? That means no timer over 5 s late, normal service within 10 s, and a goodput above 80% of the capacity.
2. What is the capacity, and what share is that of twelve machines' capacity for each core?
3. What is in the way now?

## Method

The build was `77514959`, profile-guided and with default flags. It has [the mesh's changes](../2027-01-10-the-mesh-under-overload.md), keeps slow followers on write sets, and mixes and weighs its cells at founding. These were not run apart.
As before, 400 servers ran beside twelve, each with two cores and 200,000 residents, and 40 and two generators steered. No machine was chosen. It took 274 core-hours, and each step ran once.

1. The same control program ran, and the clusters were formed and loaded.
2. `bench shipments` held 500 a second for each core for 90 s, instead of 120.
3. One run rose from 500 to 1,500 in 169 s. It spent as long at 1,000 and above as before, and 12 s each at 625, 750 and 875.
4. After 74 s of rest, another offered 375 for 12 s, 2,250 for 40 s, and 375 for 30 s. The earlier run used `bench overload`, which offers nothing more while answers are outstanding. This load does not wait.

Throwaway code added counters and rates that change during a run. Each run read 1% of the journals and compared the totals, but did not read every view. Throughout, the earlier figure is in brackets.

| The hosts | 400 | 12 |
|---|---|---|
| Time that they took from the mean machine at 500, and from the worst | 9% (13), 61% (58) | 7% (16), 16% |
| Rounds of the control's fixed loop, thousands a second on the mean machine | 197 (136) | 199 (141) |
| Speeds against their mean: the lowest, the lowest tenth, the highest | 0.36 (0.27), 0.83 (0.78), 1.44 (1.53) | 0.73, 0.83, 1.24 |
| A quiet round trip, ms | 2.6 (3.3) | 2.5 (3.0) |
| The control's three crossings when quiet, median and p99 in ms | 15 and 73 (21 and 71) | 5 and 21 (6 and 17) |
| With the messages of a rate of 1,000 | 35 and 391 (45 and 175) | 13 and 26 (13 and 29) |
| The same beside 40% of computing | 42 and 753 (54 and 268) | 15 and 33 (15 and 36) |

**So the machines were better, and much of the gain at ordinary load may be theirs.** The fixed loop ran 44% faster, the control's medians on 400 fell by 22 to 28%, and the twelve gained 18% in goodput. The shares of the twelve's rates are the fairer comparison.
The control's tail on 400 was worse, and far over the 60 ms that a score needs.
The old build did not run on these machines, so we cannot exclude that it would have survived on them.

## The table

Rates are shipments a second for each core. Times in a list are for half of the machines, for 90%, and for the last. A pair is a median and a p99.

| | 400 machines | Their limit | 12 machines | Their limit |
|---|---|---|---|---|
| **How long it took** | | | | |
| Capacity: the highest step with at most 0.1% refused | 875 (under 500) | | 1,250 (750) | |
| Best goodput, with starts refused | 1,489 (761, or 813 with one path) | 3,600 (3,000) | 1,806 (1,526) | 4,100 (3,200) |
| 47.8 and 1.44 million shipments at that goodput | 40 s (78) | 16 s | 33 s (39) | 15 s |
| A start at 500, ms | 48 and 106 (77 and 220) | 9, or 16 with relays | 29 and 74 (33 and 92) | 9 |
| A job's result | 72 and 138 (110 and 293) | 14, or 25 | 42 and 81 (51 and 130) | 13 |
| A publication | 73 and 143 (111 and 307) | 14, or 25 | 43 and 91 (52 and 132) | 13 |
| A view | 43 and 97 (65 and 195) | 8, or 15 | 27 and 72 (29 and 81) | 8 |
| Starts refused at 500 | 0.0007% (0.48) | | none (none) | |
| **When the machines finished** | | | | |
| Forming the cluster, until `/readyz` | 2.5, 2.7, 3.3 s (2.4, 2.5, 2.5) | | 2.1, 2.1, 2.1 s (1.8, 2.0, 2.0) | |
| Loading the residents | 53, 53, 54 s (149, 149, 152) | about 18 s | 33, 33, 33 s (58, 59, 59) | about 16 s |
| The last timer, after the hold's last start | 5.2, 5.3, 5.4 s (5.5, 5.6, 5.8) | 5 s | 5.1, 5.1, 5.1 s (5.2, 5.3, 5.3) | 5 s |
| The same after the run to 1,500 | 10.0, 10.1, 10.2 s (22.8, 23.2, 25.0) | 5 s | 5.4, 5.4, 5.5 s | 5 s |

The limits are [counted as before](2027-01-10-where-the-time-goes-on-400.md#how-the-limits-were-counted), with this run's figures. A shipment now needs 179 µs: 100 to run, 15 for followers, 38 for checkpoints and 26 for its requests.
With the same bytes as before that is 221 µs on 400 and 203 on 12, of 1.61 and 1.65 cores. So the 400 are 2.4 times from their limit, and the twelve 2.3 times.

| **What they did,** in % of two cores | 400, forming | 400, loading | 400 at 500 | 400 at 1,000 | 400 at 2,250 | 12 at 500 | 12 at 2,250 |
|---|---|---|---|---|---|---|---|
| Computing: the engine's own code | 51 (3) | 32 (25) | 27 (31) | 37 (39) | 46 (42) | 23 (24) | 46 (47) |
| Sending and writing: its system calls | 3 (4) | 14 (12) | 11 (11) | 12 (11) | 11 (12) | 9 (10) | 14 (12) |
| Sending: the network's tunnel process | 1 (2) | 10 (11) | 10 (10) | 9 (11) | 9 (10) | 9 (9) | 8 (9) |
| Soft interrupts, kernel threads and our script | 2 (3) | 12 (11) | 11 (10) | 11 (13) | 13 (14) | 9 (9) | 11 (9) |
| Waiting for the host (steal) | 3 (7) | 9 (14) | 9 (13) | 7 (12) | 8 (11) | 7 (16) | 6 (10) |
| Idle, with the disk in use | 0 (1) | 2 (3) | 3 (3) | 2 (1) | 1 (1) | 2 (2) | 1 (1) |
| Idle otherwise | 41 (83) | 20 (22) | 26 (20) | 18 (13) | 12 (11) | 39 (28) | 13 (11) |
| *Not shares of the cores:* | | | | | | | |
| The disk was busy, % of the time | 2 (4) | 16 (24) | 21 (22) | 17 (12) | 11 (10) | 11 (18) | 12 (14) |
| The engine's threads that waited for a core | 0.4 (0.2) | 1.7 (1.5) | 1.3 (1.6) | 1.7 (2.1) | 1.9 (2.2) | 0.9 (1.3) | 1.9 (2.1) |
| The control loop had work, % of the time | | 60 (49) | 49 (57) | 63 (79) | 79 (85) | 30 (36) | 66 (70) |
| µs of the engine for each accepted start | | 242 (557) | 768 (841) | 490 (678) | 386 (1,004) | 633 (681) | 329 (377) |
| µs of the machine | | 355 (871) | 1,179 (1,250) | 690 (1,016) | 531 (1,462) | 979 (1,034) | 438 (495) |
| KB sent for each | | 11 (13) | 15 (21) | 17 (23) | 19 (29) | 8 (9) | 12 (12) |

The phases are counted up to the 90%, and forming now includes a second in which each node measures its speed. The columns for 1,000 and 2,250 are the nine seconds in which profiles were taken.

| **What a request waited for,** mean ms | A start on 400 at 500 | At 1,000 | On 12 at 500 | A publication on 400 at 500 | On 12 |
|---|---|---|---|---|---|
| From the client to its node and back | 8 (13) | 13 (37) | 9 (6) | 9 (14) | 9 (6) |
| The mesh | 27 (44) | 42 (114) | 10 (13) | 39 (60) | 8 (13) |
| &emsp;in so many hops | 6.7 (7.1) | 6.6 (6.4) | 2 | 10.1 (10.7) | 3 |
| &emsp;of that, waiting for a flush | 15 (22) | 22 (58) | | 23 (33) | |
| The leader's queue and batch interval | 5 (9) | 9 (22) | 6 (7) | 11 (19) | 12 (13) |
| The commit | 7 (13) | 12 (35) | 5 (9) | 14 (26) | 10 (18) |
| &emsp;of that, a write to the log with its fsyncs | 2 (3) | 3 (5) | 2 (4) | 4 (6) | 4 (8) |
| Applying, and waiting for that | 2 (3) | 4 (12) | 2 (3) | 3 (7) | 3 (6) |
| Not explained | 1 | 0 | −1 | 0 | 3 |
| In all | 50 (85) | 80 (217) | 31 (36) | 76 (122) | 45 (56) |

A publication's stages are added up from those of starts and envelopes, as before. This time all envelopes were sampled, and not only those with a direct reply.

| **Why the last were last** | |
|---|---|
| Forming | The first cell, one of whose machines lost 64% of its time to its host, by 0.6 s. |
| Loading, and the hold | They had no tail to speak of. That machine was weighed at 23% of the usual speed, and its cell was not among those that refused most. |
| 1,000 | Cells of ordinary machines that lost 5 to 22% of their time. The worst took 941, and nine in ten took 990 or more. |
| 1,250 | Two cells took 682 and 728, and nine in ten took 1,201 or more. Three of their machines were then losing 43 to 54%, and had been weighed at 96 to 111% at the founding. |
| The run to 1,500 | One generator lost 69% of its time to its host, and its starts took 6.6 s. We put the late last timer down to that, and it makes the starts' p99 at 1,500 void. |

## Pushed to the limit

| Offered | 400: accepted | Refused | A publication, ms | Latest timer seen, s | Peers | Inquiries a second | 12: accepted | A publication |
|---|---|---|---|---|---|---|---|---|
| 500 | 500 (497) | 0.00% (0.6) | 73 and 143 (112 and 316) | 1.2 (2.8) | 94 | 1 (40) | 500 (497) | 43 and 91 |
| 625 | 625 | 0.04% | 91 and 206 | 0.7 | 97 | 5 | 626 | 47 and 104 |
| 750 | 750 (731) | 0.03% (2.4) | 94 and 208 (161 and 552) | 0.4 (3.2) | 97 (54) | 3 (99) | 746 (748) | 44 and 72 |
| 875 | 875 | 0.02% | 96 and 215 | 0.6 | 97 | 2 | 874 | 49 and 104 |
| 1,000 | 997 (761) | 0.32% (24) | 117 and 295 (315 and 3,700) | 1.2 (17) | 22 (220) | 12 (460) | 1,001 (930) | 49 and 96 |
| 1,250 | 1,230 | 1.6% | 142 and 450 | 1.3 | 21 | 36 | 1,247 | 60 and 146 |
| 1,500 | 1,392 (727) | 7.2% (52) | 220 and 792 (433 and 8,000) | 1.5 (80) | 48 (330) | 53 (650) | 1,492 (1,255) | 74 and 251 |
| 2,250 | 1,489 (522) | 34% (77) | 348 and 1,130 (688 and 16,500) | 2.4 (110) | 58 (350) | 90 (1,500) | 1,806 (1,526) | 142 and 644 |

Each row leaves out its step's first 4 s. The twelve refused nothing up to 1,250, and 0.5% at 1,500.
**The capacities rest on 8 s each, and the steps are coarse.** The share of 70% could be anything from 58 to 80%. The share of the goodput is 82% (50%).

**Overload ended.** The table shows the 375 a second that followed it.

| Second after the overload | Before it | 1 | 2 | 3 | 4 | 5 | 7 | 10 | 11 |
|---|---|---|---|---|---|---|---|---|---|
| 400: starts refused, % | 0.01 | 23 | 6.3 | 1.7 | 0.39 | 0.06 | 0 | 0 | 0 |
| A publication's p99, ms | 141 | 792 | 305 | 215 | 201 | 182 | 155 | 143 | 131 |
| 12: starts refused, % | 0 | 9.4 | 0.03 | 0 | 0 | 0 | 0 | 0 | 0 |

- Normal here means as before the overload. `bench overload` asks for a p99 of 100 ms, which the 400 did not keep at 375 either.
- The goodput was 170% of the capacity. But 2,250 is now only 2.6 times the capacity and 1.5 times the goodput, and **no higher rate was tried**.
- Of 122 million job results and publications in that run, 692 were refused and 349 timed out at the first attempt. The slowest took 10 s.
- 2.1 million journals were read afterwards, the residents' included. Their latest timer was 1.6 s late. The 61,139,834 acknowledged starts were exactly the new instances, and all had ended.
- In all runs no node counted a timer over 5 s late, no snapshot was sent, and no replica reported a delay of over 7 s.

| Share of the engine's profiles, % | 400 at 1,000 | 400 at 2,250 | A slow one, at 2,250 | 12 at 2,250 |
|---|---|---|---|---|
| Running entries | 25 (24) | 27 (17) | 1 (32) | 31 (32) |
| Followers' write sets, reads and leases | 11 (10) | 12 (8) | 24 (0) | 13 (15) |
| Calls and replies | 13 (16) | 16 (15) | 7 (8) | 9 (8) |
| The router's tick, and inquiries | 1 (5) | 3 (9) | 4 (2) | 1 (2) |
| Relaying, frames and peers' sockets | 14 (17) | 12 (14) | 14 (16) | 8 (10) |
| Raft and its log | 13 (8) | 8 (6) | 9 (5) | 7 (8) |
| Checkpoints and compaction | 6 (4) | 5 (12) | 14 (11) | 12 (9) |
| Gateway and frontend | 7 (7) | 8 (8) | 10 (10) | 8 (8) |
| The rest | 11 (9) | 7 (11) | 17 (16) | 12 (9) |

The columns for 400 add up every eighth node. The slow machine lost 57% of its time and led nothing.

## What is in the way

1. **For the score, the hops.** The mesh takes 39 ms of a publication's 76 on 400, and 8 of 45 on twelve, which is the whole difference. Of those, 23 ms are waits for a flush. A lower rate does not help: the median was 71 ms at 375.
2. **For the capacity, hosts that slow down after the founding.** The typical machine is still a fifth idle when the first cells refuse. A node's speed at the founding had a correlation of only 0.5 with its speed after steal under load.
   The run was too short for a later weighing, which needs ten busy minutes. Whether that would find hosts that change so quickly is unknown.
3. **For the goodput, the work of relaying.** At 2,250 a shipment takes 531 µs of a machine on 400 and 438 on twelve, and is relayed 40 times. Calls, relays and sockets take 32% of the engine, against 18%. The median control loop has work for 81% of its time.
   The slowest 40 machines still relay 92% as much as a typical one there, against 48% at 500, but a message waits only 9 ms for their flush (79).
4. **Leads still move often.** There were 4,561 moves (5,151), about 3,700 of them for hold-ups. At 500 each shard changed its leader about once a minute. We did not measure what that gains or costs.

## Trial runs

The scripts first ran on twelve local nodes at a hundredth of the rates, with no wrong answer. No turn at full size was repeated, and only the one p99 above is void.
