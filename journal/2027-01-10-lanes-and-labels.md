# Lanes and labels

Date: 2027-01-10
Status: built. The parts of it that changed are in [the proposal and what was built](#the-proposal-and-what-was-built).

The problem and the roofline are from before the work. A figure there is **measured** only where it says so, on prototypes of `a46fcb10` and in runs too short to be scores.
The rest is **argued** from the code at `7eaf9511`. The commit "Propose lanes and relaying by labels" has the whole proposal.

## Problem

- One control loop runs a node's Raft, router and mesh. With three replicas it is full at 19,000 to 22,000 shipments a second, so a node uses about six cores however many it has.
- On 400 nodes, a shipment's 2.6 KB of calls and replies become 24 KB on the wire. Most travel alone under 60 bytes of headers, on two paths, and through the control loop of every relay.

A **lane** is a loop with its own log, replicas, router and connections. A **label** is a short header under which one message is relayed, in place of a whole frame.
Each remedy spoils the other if it is built alone: lanes multiply packets, and the prototype of labels added work to the loop that was full.

## The roofline

### One node

This is the measured CPU time of a shipment on three one-core nodes, in µs, with the kernel included. A rewrite's floor is estimated at 130.

| Clients and gateway | Router, mesh, Raft | TCP | Log | Applying | Reads | Write sets, views | Checkpoints | Go's runtime | Total |
|---|---|---|---|---|---|---|---|---|---|
| 26 | 34 | 16 | 20 | 82 | 12 | 16 | 19 | 16 | 241 |

The second and third columns make 50 µs, which agrees with a loop that is full at 20,000. A lane for every four cores, at 2,900 a core, would be 58% busy. To stay under half, its work must fall to 43 µs.

| Serial part | Full at, in shipments a second | Remedy |
|---|---|---|
| The control loop | 19,000 to 22,000 (measured) | Lanes |
| 16 shards a node | 16 cores | One for each core, up to 64 |
| The reader of one client connection | 60,000 (from profiles) | More connections |
| The log's writer; one connection to a peer | 90,000; 180,000 (from profiles) | One for each lane |
| The disk and the network | 64 cores would write 2 GB/s and send 15 Gbit/s (calculated) | Fewer bytes |

These runs were measured on one noisy machine. Single nodes had one replica.

| Nodes, and offered | One loop: completed; p99 in ms | Lanes |
|---|---|---|
| One of 24 cores, 90,000 | 43,000 to 52,000; 749, 387, 470 | Six: 89,800; 492, 65, 61 |
| One of 16 cores, 62,000 | 50,000 to 56,000; 468, 299, 294 | Four: 61,900; 64, 43, 42 |
| One of 16 cores, 90,000 | 39,600; 610 | Four: **17,340; 6,988** |
| Three of 8 cores, 56,000 | 55,900; 117, 122, 86 | Four: 52,900 to 55,900; 446, 243, 121 |
| Three of 8 cores, 62,000 | 59,800 to 61,900; 483, 266, 177 | Two, and 12 threads: 61,900; 120, 779, 92 |

Lanes cost 4 to 18% more CPU time at a rate that one loop can carry too. They did not help `chain` on 16 cores (15,200 against 14,500), which fills the cores first. Three replicas on 16 cores each were never run.

### The network

These were measured on separate two-core machines, at 1,000 shipments a second each.

| | 12 | 48 | 400 |
|---|---|---|---|
| Hops in a crossing, and its ms | 1; 5 | 2.4; 10 | 3.5; 23 |
| KB a shipment: Raft; write sets; calls with their relaying | 3.2; 5.0; 1.9 | 3.3; 5.2; 13 | 3.3; 5.8; 24 |
| Best goodput of a node | 2,860 | 2,090 | 1,440 |
| A publication's median and usual p99, ms | 46, 72 | 63, 132 | 115, 322 |
| The same with labels, and copies of urgent messages only | | 60, 143 | 89, 219, at 24 KB in all |
| With steering and imitated parallel commits too | 37, 80 | 47, 86 | 76, 165 |

A packet cost 115 µs through that network's tunnels and 40 on loopback, and a kilobyte 2 to 6 µs. So packets matter first. A publication crosses three times, which with 2,000 packets a second and links of 1.5 ms takes at least
11 ms on 12 nodes and 26 on 400. That caps the score of 400 at about 83% of that of 12. The slowest of 133 equal cells has 86% of the speed of the slowest of four. The fitted model predicts 45 to 60%.

**Labels do not reach 14 KB a shipment** (argued). With local jobs, calls take about 2.25 KB with their labels, or 7.9 KB over 3.5 hops. Urgent copies add 54%, going by local counts of 14.7, 23.0 and 30.0 hops with no, urgent and all copies.
Raft and today's write sets make that 21 KB. With write sets halved it is 18 KB, and with no copies at all 14.1. The rest must come from shorter calls.

### What has failed

| Attempt | Measured result |
|---|---|
| Eight lanes on eight cores | 68,200 starts accepted, against 66,900 with one loop |
| Labels, steering and parallel commits on the control loop, on 48 eight-core machines | Goodput fell from 7,950 to 6,500 |
| One copy of every frame | 21 KB on 400, but a p99 of 409 ms against 322 |
| Grids, with no engine | Three crossings took 76 ms on two hops, 56 aligned, and 38 on three aligned hops with no better p99. The rings took 44. |
| Direct links on 48; UDP | 46 ms against 27; no change |
| Eight other sets of intervals and rings; earlier moves of the lead | No shorter median; 2.5 times the moves for nothing |
| Kernel preemption of apply loops; cores that never halt | 3 to 7 ms slower; three times the latency |
| Followers that only log and take files | 11 to 18% less CPU time, but a failover is 0.35 to 1.0 s longer |

### Why three nodes of eight cores gained nothing

**The loop's limit and the cores' limit coincide there.** With its data on the disk, no node of eight cores was measured to use more than 6.6 of them, not even a single node whose loop was only 0.65 busy. At 289 µs, 6.5 cores do 22,500 shipments a second, and
the loop does 19,000 to 22,000. So lanes could gain 2 to 18%, and they cost 4 to 18%. They did remove the wait for the loop: medians fell from 46–75 ms to 30–45. A goal of 2,900 a core needs 6.7 cores at that cost, so lanes alone will not meet it.

The code suggests three reasons for the cost and the idle cores. All are argued.

1. Each lane has its own `batchTimer`, so four lanes make four times the frames and syncs. A full loop had also held the batch interval at its longest, and lanes that are 30% busy do not.
2. `node.disk` uses `platform/aside` only with one thread. Four lanes have eight loops that sync, on eight threads, and each keeps its thread until Go's monitor notices.
3. The three nodes shared one disk and its flushes.

*The experiment.* On `a46fcb10` with the prototype, at 56,000 and a fixed interval, run one, two and four lanes, each with and without `aside` and 12 threads. Count syncs and frames a second, and record Go's scheduling latency.
Reason 1 holds if the extra CPU time is in proportion to the syncs and frames, and reason 2 if `aside` lifts the ceiling above 6.6 cores. Then run three nodes of ten cores, with the generator elsewhere, where lanes should gain about a quarter. If they do not, this explanation is wrong.
One measured pair with data in memory points at the disk: lanes used 7.4 cores and completed 54,100, against 5.7 and 43,600. But both were slow, at about 400 µs a shipment.

### Why one run collapsed

Measured: the median stayed at 88 ms, the p99 was 6,988 ms, and a shipment took 1,050 µs instead of 200. The host withheld CPU time around then. The next run was offered 115,000 and completed 72,800, so overload alone is not the cause.

That p99 is `router.Timeout`, and a single node has no election or lost frame. So calls waited for seven seconds while the node did five times the work. **Our best guess is a storm of retries, which multiplied bounds let in.**
The prototype gives each lane a `frontend.caller`, and so four times `maxLoad` and `maxLoadForStarts`. A full queue then holds about 1.1 s of work instead of 0.3, and a host that takes over half the time stretches that beyond `resendAfter`, which is 2.5 s.
The router then makes new attempts, also to its own node. Each is logged again, and a start in doubt goes as a `WRITE`, which admission does not refuse. That keeps the queue long after the host has recovered. The ordinary median suggests that this befell only some of the lanes.
The second guess is memory: four times the held requests make the heap grow, and first touches are slow under a hypervisor.

*The experiment.* Offer 90,000, and hold the node to a third of its CPU time for five seconds. Count attempts for each request, page faults and the collector's share. The guess holds if attempts rise towards three and stay there,
and if sharing the load counters among the lanes ends that. If attempts stay near one, it is memory or the host. The design shares the bounds in either case.

## The proposal and what was built

Lane 0 is the control loop. Below eight cores it is the only lane. A larger node adds one lane for every three cores, up to 16, and lane 0 then holds no shard. A group's **stripe** decides its lane on every node.

| Proposed | Built | Why |
|---|---|---|
| A log for each lane, and a rewriting of all when the cores change | [One log](2027-01-10-one-log-for-all-lanes.md) | Its writer needs a fifth of its time at the goal. |
| Windows of 1,024 calls, with fences and boots | [No second attempt while the first can be judged](2027-01-10-final-refusals.md) | Calls in a long queue would have fallen out of the window. |
| Stripes in the catalog, which successors inherit | [The group's id modulo 64](2027-01-10-lanes.md), or the control loop for the catalog | Nothing is stored, and old data needs no rule. |
| Each lane probes distant nodes, through `Await` and `Answered` | The control loop watches them for all lanes | Gossip, surveys and dispatch needed no change, and a node is pinged once. |
| A relay replaces a path once | Up to four times, and also round its broken link to the receiver | Without a second copy, one detour does not get past two dead nodes. |
| Ordinary labels take the first path | They take the one that wins the races of urgent labels | [A slow relay](#what-went-wrong) made calls fail for good. |
| Large messages go in the trunk's streams | Those over 640 KB go in a stream of their own lane | Later calls to the same group can then wait behind them. |

The rest of this entry is about the mesh.

### Connections

- A **trunk** joins lane 0 of two nodes. It has the former preface, so greetings and upgrades go on as before. All lanes append labels to its buffer, and only lane 0 flushes it.
- A **lane connection** joins two lanes that hold replicas of one group. It carries their Raft traffic, and takes along their calls and replies.

So the frames that a node sends beyond its cell do not depend on its lanes. The exception is a message over 640 KB.

Each frame has its sender's count of lanes, and the count that it assumes of the receiver. If that is wrong, the receiver drops the messages for replicas and answers at once. Labels name a stripe instead of a lane, and are never dropped for that.
A node can therefore return with other lanes while the catalog is down.

The goroutine that reads a frame passes on the labels in transit, decodes the rest, and posts one batch to each lane concerned. It never waits for another link. `mesh/label.go` has the format, which adds ten bytes on 400 nodes.

### What frames gave, and how it was rebuilt

**Suspicion.** A relayed label that asks for something leaves a note, which any reply from that node clears. If the note is 100 ms old, a bare header is relayed on both paths and echoed. From there the old rules apply:
a bypass after 300 ms, and suspicion after 600, both counted from the label. Under load no ping is sent. A lane that shares groups with a node goes by its own connection, so a stalled lane loses its leads.
We had missed that lane 0 may then have nothing to send to a dead node of its cell, and so refused `recover --gone`. A lane whose echo is late now has the trunk pinged.

**The numbers of backups** are atomic maxima of the node. A reader raises them before it posts or passes on anything, and a sender reads them after it has taken the trunk's buffer.
Each step of a cause is then either a frame with a number at least as high as its labels had, or a post between lanes that read one number.

**The order** of an operator is in each frame, and in each label unless it is zero. The reader judges the frame. The lane judges it again, since the order may have come meanwhile, and judges each label.

**The cluster's time** is one interval under one lock, and the local clocks are read only under it. The reader takes a frame's note first, so a new era arrives no later than its effects. The proposal missed two things.
Frames of different lanes overtake each other, and an old reading of a wall clock would look like a jump, so only a peer's newest note counts. And a lane may still answer a peer's former run, so a note echoes only the run that its frame names.

Each of these rules was removed in turn, in 17 ways, and each removal fails a unit test of `mesh` or `clock`. Three at first did not, and got tests. Without the reader's raising of the number,
9 of 12 seeds of `TestABackupIsConsistentWhileEnvelopesCrossRelaysAndLanes` lose a message in the restore. `TestNoEffectOvertakesItsBackupOnRealThreads` is for the race detector.

## What labels gained

These are KB for each shipment on 24 real nodes that shared four cores, at 1,200 shipments a second for 14 s, in three turns. A call makes 1.7 hops there. The machine was busy, so the runs say nothing about latency or CPU time, which was within the noise for all.

| | Calls and replies, with their relaying | All bytes |
|---|---|---|
| Relayed frames | 8.6, 8.6, 10.6, and about 0.7 that went directly | 21.5, 21.5, 24.4 |
| Labels, all on two paths | 7.4, 9.2, and a run that stalled | 19.1, 23.2 |
| Labels, with only shortcuts on two paths | 3.7, 3.9, 3.8 | 15.2, 16.0, 15.6 |
| Labels, with all three legs on two paths, as built | 5.0, 4.9, 4.7 | 13.8, 13.6, 13.0, with [smaller write sets](2027-01-10-smaller-write-sets.md) |

At so low a rate, about 2.3 KB of each total are the headers of frames. A reader takes about 140 ns to pass a label on (`BenchmarkPassingOn`), and lane 0 runs as many tasks for 100 labels as for one.

Small clusters send the same bytes as before. On three nodes at 4,000 a second, a shipment took 298, 307 and 320 µs of CPU time before labels and 277, 303 and 315 with them. On twelve at 2,400 it took
1,092, 1,155 and 1,181 against 1,119, 1,153 and 1,267. That is too noisy to rule out a loss of 3%.

In the simulation, each node reads 500 views a second from random shards (`TestALoadedNodeSendsNoMoreInALargeCluster`, with `-nodes`). These are the means for a node and a second.

| Nodes | KB, before and after | Frames, before and after | Tasks | Peers |
|---|---|---|---|---|
| 100 | 779, 310 | 1,221, 1,091 | 3,030 | 7.7 |
| 400 | 1,194, 415 | 1,390, 1,321 | 3,445 | 8.0 |
| 1,000 | not run, 487 | not run, 1,377 | 3,642 | 8.0 |

From 100 to 1,000 nodes, log N grows by 50% and the bytes by 57%. We put that down to the length of the paths, which is log N less a constant, and a second byte for each node's id.
An idle node sends and receives 93 frames and 12 KB a second at both sizes (`TestALargeClusterCostsANodeNoMoreThanASmallOne`).

On twelve simulated nodes, three lanes send 367 frames a second beyond the cell where one sends 368, or 361 against 396 with relays. Without relays a start takes 27.5 ms instead of 25.4, because no lane's commit brings the trunk's flush forward.
Letting each do so could double those frames, so we left it.

**The goal of 14 KB on 400 nodes is not reached,** by calculation, and nothing was run on separate machines.

| KB a shipment | |
|---|---|
| Calls and replies, 2.25 KB over 3.5 hops | 7.9 |
| Second copies of the three legs, 1.0 KB over about 4.2 hops | 4.2 |
| Raft, and the headers of frames | 3.5 |
| Write sets, packed or from a leader that is too busy for that | 1.5 or 5.8 |
| All | 17 or 21, against 33 before |

Without the second copies of writes it would be about 13 or 17. The races make that safer than it was in the prototype, as long as shortcuts still take both paths. Only a run on many machines can show what it costs the tail.
Shorter headers [cannot do it](2027-01-10-final-refusals.md#shorter-calls): half of a call is the client's random variables and ids.

## What went wrong

- **A slow relay was invisible.** Second copies had hidden it from every message. Now ordinary labels went through it for as long as it was slow, while pings and inquiries took both paths and showed nothing wrong.
  `go test ./internal/testing/sim -run SeveralSlowRelays -script-seeds 12` failed in 4 of 24 runs, with 504 after 7 s. We weighed three remedies.
  A relay could go round slow links, but it cannot tell one from a link to another site. It could report them to the senders, but that takes seconds to reach hundreds.
  The two copies of an urgent label already measure both paths, so the receiver now reports the winner in one bit. All 24 runs then passed.
- **Two dead nodes of one cell swallowed labels.** We think that the neighbours of each sent them round through the other. `TestReadersOfTheFeedKeepTheirRateBesideADeadCell` fell from 94% to 63%. With the races, and paths that avoid distant silent nodes, it is 96%.
- **`TestACellWithASlowMachineSurvivesOverload` failed** in a cluster of relays, for 2 of 7 seeds against none of 8 before. With either build the follower fell 6 to 18 s behind, because two cases [excused its lag](2027-01-10-a-slow-machine-under-overload.md). That was the fault.
- **A suspended machine could spoil the others' time.** The frames that had waited for it seemed to have taken no time, so its upper bound ended up slightly too low, and the others took that over. Their intervals then missed each other by up to 270 µs.
  `TestASuspendedMachineTakesTheTimeOfTheOthers` failed in 20 of 120 runs with `-lanes 0` and `-first-seed` from 1 to 10, and in 3 with one lane, so the fault was older than lanes. A note that was held for longer than it was away
  now proves the suspension, and widens the upper bound by 2 s until the next true round trip. None of the 240 runs then failed. A suspension of under a millisecond plus the round trip still goes unnoticed.
- **One limit was replaced.** The test of a large cluster allowed a fifth more frames than 100 nodes send, which was 1,465. It failed from 400 nodes on, because 100 had gained the most. It now allows 1,450 at any size.
- `millrace verify --nodes 12 --rate 12 --seed 11`, with three lanes and relays forced, reported no race under the race detector, but missed several bounds on time. Those twelve nodes had four cores. Without the detector every promise held,
  as it did for `--nodes 27 --rate 20 --seed 12`. Both had kills, pauses, partitions and clock steps.

## Limits

- A lane that stands still keeps the frames that have labels for it. Once those fill the node's inbox, all its connections wait, as they did for the one loop.
- Each connection has its own queue of 32 MB, so that bound grows with the lanes.
- A distant node whose control loop answers is not suspect, even if one of its lanes is stalled. Its callers find the new leader by their inquiries.
- The races cannot help if both paths are slow.
