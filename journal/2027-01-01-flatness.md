# A shorter tail on 48 machines

Date: 2027-01-01
Status: current. It continues [the overlay](2027-01-01-overlay.md). The score is **still not flat**; [the figures](runs/performance.md#with-the-overlay) have every run.

## The problem

With the overlay, the p99 of 48 one-core machines was near 100 ms at any rate, so a slow set of them had no score at all. A relayed write visits about six machines. These freeze for 20 ms several times a second,
mostly because their host gives the core to another guest, and the write waited for every such freeze on its way.

## How the designs were compared

These machines vary too much for one run to be compared with the next. So all nodes switched to another design every 2 s, in a shuffled order, and the generators sorted their latencies by the design in force.
Commit `85dd5cd` has the switches, and the designs that lost. The times are those of starts and publications as a client saw them. A *window's p99* is the median over the windows of 2 s, which leaves out rare stalls of a generator.

| 48 one-core machines at 600 shipments a second each | median, ms | p90 | a window's p99 | machines busy | frames a second |
|---|---|---|---|---|---|
| one path, and the clocks are awaited before the proposal | 48 | 67 | 84 | 57% | 837 |
| **two paths, and the clocks are awaited during replication** | **44** | **60** | **80** | 56% | 830 |
| the same, with batches of 10 ms | 40 | 59 | 83 | 59% | 1,008 |
| the same, with batches of 20 ms | 61 | 83 | 95 | 47% | 591 |
| the same, with 4 ms between flushes | 45 | 109 | 81 | 61% | 1,088 |
| the same, with all nodes flushing in step | 49 | 64 | 81 | 58% | 871 |

The gain is in the rare long freezes. Over the whole run, the p99 was 141 ms with one path and 83 ms with two. On twelve machines that were made to relay over three hops, it was 213 against 104 ms, 124 against 101, and 112 against 107.
At 950 a second several machines had no idle time left, and no design helped: a window's p99 was 155 ms with one path, 144 with two, and 138 and 233 with two ways of flushing in step.

| 48 four-core machines at 750 a second for each core | median, ms | a window's p99 | machines busy | frames a second | syncs a second |
|---|---|---|---|---|---|
| direct, and a timer for each leader | 53 | 104 | 49% | 4,280 | 317 |
| direct, and one timer for the node | 48 | 102 | 48% | 3,916 | 149 |
| relayed, and a timer for each leader | 49 | 93 | 47% | 2,421 | 379 |
| **relayed, and one timer for the node** | 52 | **95** | **44%** | **1,645** | **185** |

## What was kept

- **Each relayed frame takes two paths that share no relay.** Every link is flushed anyway, so the copy costs bytes and no packets. It added about 6 MB a second to each node's traffic at 950 shipments a second, and 1% of its machine.
- **A leader waits out up to 4 ms of uncertainty about the time while the entry is replicated,** and not before it proposes. The entry is applied only once that time has passed, so [the invariant](shard-time.md) is the same.
- **All the leaders of a node flush together,** since they have the same followers. A node now relays above 20 peers, whatever its cores.
- **The budget counts a second commit.** A signal crosses the mesh and a batch twice, so the interval shrinks while one reply in twenty waits for a second commit.
- **Refused work comes again within a window;** see below.

## What lost

**Flushes in step** were the next design on paper. They gained 4 to 6 ms at the median on twelve machines in one run, nothing in another, and nothing on 48. They also need a clock that all nodes share.

**Clients that avoid a slow node** were written and thrown away unmeasured. The benchmark draws its nodes at random, and steering it would have made the main job easier.

Twelve nodes at 950 a second were as quick through the overlay as directly, and their machines were 1 to 5 points less busy. They still go direct, because a relaying node spends its whole budget even when it is quiet.

## Overload collapsed at 48 nodes

Three times the score had been offered only on one machine. On 48, five slow machines stopped making progress and did not recover for 90 s after the load had ended. Their timers were up to 96 s late.
Such a leader fired 10 to 70 timers a second, where its neighbours fired 3,000. It had no idle time, and its control loop took more than its apply loops.

A shard refuses only its own starts. The starts of all other shards bring it messages and envelopes, so a machine of half the usual speed falls behind and must refuse those too. That much is intended.
But each node tried a refused request again every 100 ms for 7 s, and each shard sent its refused envelopes again at every tick. The refusals grew with the number of nodes, and took the time in which the leader would have caught up.

Both now go through a window that halves with refusals and grows with successes (`flow.RetryWindow`).
The two builds then ran in turn on one cluster, with 2,300 shipments a second offered to each node for 30 s.

| build | latest timer | worst p99 | starts refused | afterwards |
|---|---|---|---|---|
| with the window | 3.2 s | 2.3 s | 43% | No publication was refused. |
| without | 24 s, and growing | 25 s, and growing | 55% | It was stopped 40 s after the load had ended. |
| with the window | 3.2 s | 1.6 s | 44% | No publication was refused. |

The simulation had not found this, because a refusal takes no time there.

## Wrong guesses

- **That a dead relay kept the p99 at 140 ms.** It did stay there for as long as the node was away. But the two clocks that were left in its cell were 22 ms apart, and a leader waits out such a difference.
  With the clocks set, the p99 was back within 100 ms in the second second.
- **That two clusters of virtual machines do not disturb each other.** They share hosts. One search fell from 656 to 445 while another cluster carried 120,000 shipments a second.
- **That a search's first probe says something.** It often fails while the generators' memory grows, and then bounded the whole search. One probe now comes first to warm up.

## The next bottleneck

**The slowest machine of the cluster sets the score.** At the score of 48 nodes, a node uses 37 to 40% of its core and its machine about 60%. But a few machines lose 10 to 35% of their time to the host, and run the rest at about half the speed.
Under overload the usual machine started 1,400 to 1,900 shipments a second. Every client's requests go to every shard, so those few decide the p99, and 48 machines have a worse one among them than 12 do. Lending the lead does not relieve such a node enough,
because it still follows three shards, serves its own clients, and relays. The next design to try moves slots, or whole replicas, by measured speed.

The rest is relaying itself, which made the same machines about 7 points busier at 48 nodes than at 12.
