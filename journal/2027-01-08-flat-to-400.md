# Flatness and the peak night on the new core

Date: 2027-01-08
Status: continued in [three crossings](2027-01-08-three-crossings.md). The night keeps its 5 s on 400 machines. **The score is still not flat.** The [reports](runs/results/README.md) are `two-cores-*`.

## The questions for separate machines

On one machine, 24 one-core nodes are nearly as cheap as 12. These are runs of 20 s at `ae02345e` with 3,000 residents a node, and two clusters of 12 ran at once. No score was searched for.
A later run at 2,000 a second is left out, because the machine's host held it up for seconds.

| A second for each node | `shipments` on 12: µs, p99 in ms | on 24 | `early` on 12 | on 24 |
|---|---|---|---|---|
| 800 | 780, 71 | 754, 58 | 683, 61 | 761, 59 |
| 1,200 | 530, 62 | 529, 53 | 526, 67 | 537, 59 |
| 1,600 | 411, 68 | 456, 73 | 433, 74 | 476, 79 |

That left three questions which one machine cannot answer.

1. Do 48 machines of unequal speed, with a real network between them, keep 90% of the score of 12? If not, what is in the way?
2. Does the night's share for each node keep its 5 s where each node has a disk and a page cache of its own? Twelve machines can tell.
3. Do both still hold on 400, where a frame makes nearly four hops and the slowest machine is one of 400?

The machines' clocks were kept by chrony. Their memory was touched once beforehand, because their hosts provide it slowly. Nearly every figure is from one run.

## The problem

On one-core machines, the rehearsal had timers 15.6 s late on 12 nodes and 9.9 s on 48. Twelve had no score even at 330 shipments a second each.

**The machines were 85% busy with 25 shipments a second.** The process used 40% of the core. The network, the disk and the host took as much again for its packets and syncs,
which [the batch interval](2027-01-08-commit-path.md#the-interval) did not see. So a node with no time to spare kept its short intervals.

**The late timers got 2% of the core.** In a burst the leader's loop yields every 300 µs, to keep requests quick. On a full core, every other thread then ran for longer than it had.

## What was built

1. **Lost time counts as load,** from `/proc/stat`, but for no more than the node's own CPU time. A quiet node beside a busy neighbour so stays quick.
2. **The budget gives way** on a node that relays, or flushes to more than four peers, once its load calls for a longer interval. A relaying node could not batch more at all.
3. **In a burst, a leader's turn is as long as it has waited for it,** up to 20 ms.
4. **A bypass takes one packet in each batch interval,** and not two. This was not measured by itself.
5. **A slow node [turns a crowd of bypasses away](bugs/2027-01-08-bypasses-crowd-slow-node.md).** Only 400 machines showed the need.

| The night on 12 one-core machines | Latest timer, s | Last delivery, s |
|---|---|---|
| before | 15.6 | 10.6 |
| 1 alone | 9.9 | 6.4 |
| 3 alone | 9.3 | 7.9 |
| **1 and 3** | **3.4** | **2.9** |
| 1, and turns of three times the wait | 4.8 | 4.2 |

| Probes of 15 s: a publication's median and the worst p99, in ms | Before | 1 | 1 and 2 | A fixed budget of 80 ms |
|---|---|---|---|---|
| 12 one-core machines, 400 a second each | 77, 270; 73, 195 | 60, 169; 66, 487 | 62, 236; 69, 236 | 58, 134, with 1 |
| 48 of them | 101, 239; 111, 298 | 89, 205; 97, 355 | 88, 339; 93, 328 | 80, 200, with 1 |
| 12 two-core machines, 1,600 each | 65, 293 | | 54, 97 | 57, 148 |
| 48 of them, 1,000 each | 65, 166 | | 65, 142; 81, 206 | 79, 163 |
| 48 of them, 1,600 each | 106, 1,017 | | 89, 333 | |

The medians fell at high load, but the tails vary too much to show more. One-core machines had no score with any design, so the rest was measured on two cores.

## What lost

Commits `1c5983b8` and `f314a0ee` have the switches.

| Design | Result |
|---|---|
| A fixed budget of 80 or 110 ms | It was the best on one-core machines, where 110 ms gave 48 of them a p99 of 171 ms. But it adds 14 ms to the median of two-core ones that have time to spare. |
| Half as many flushes of the overlay | 83 and 184 ms on 48 one-core machines, much like the budget of 80 ms. |
| One path for each frame | A quarter fewer bytes, and a p99 of 210 ms against 200. |
| Views that wait up to 2 s in a burst | A node's summed lateness had a median of 266 s against 273, over two nights in which half of 48 nodes had it. |
| Four times the weight for due work | 259 s against 292, which is within the noise. |
| No touching of new heap, or 600 MiB touched at the start | 327 and 225 s, against 262. We had blamed the touching, which was 13% of the profile. The second would make every node large. |

## The night

[Two nights](../docs/performance.md#the-peak-night) ran on 400 two-core machines, which loaded 85 million instances in 94 s. The earlier nights had one core for each node and lost eight nodes, so they were harder.
A node was lost by SIGSTOP, which leaves it silent. `verify` did not run beside them. Their build lacks change 5.

The same share of the night made timers 1.5 and 1.7 s late on 48 machines, and 2.7 and 3.3 s on 12, where a twelfth of the nodes is lost. Three rehearsals on 48 others gave 4.2, 1.8 and 3.0 s.

**The goal of 2.5 s is missed because of the slowest few machines.** The median node's timers were under 0.1 s late on average. Six of the seven latest nodes of the first night lost 35 to 55% of their
time to their hosts in those seconds, and about as much before the storm. They still led shards, and no lead moves for load in a burst. What is left to try is reading ahead the mailboxes whose waits a signal closes. They cost about as much as the timers, one read at a time.

## What is in the way

The score of 48 was 85% of that of 12. That is rough: probes passed at up to 925 a second a node on 12, and three holds then missed by 5 to 8 ms before one passed at 598. The search on 48 ended at 511.
No search was made on 400, whose p99 was 142 ms at 500 a second a node, and 160 ms at the night's 25.

- **A publication or a job's result crosses the mesh four times,** since it waits for a second shard. At 1,000 a second, a write spent 17 ms in the mesh on 48 machines, and 11 ms on 12.
  A publication's median at 500 was 43, 55 and 71 ms on 12, 48 and 400, and its p99 twice that. So the limit is met at any rate, long before the cores are full. Letting the second shard answer the caller's node would save one crossing, and has not been built.
- **Bytes grow with the hops.** At 1,000 a second a machine sent 11, 23 and 35 MB a second. Its frames stayed level, at 1,650, 1,700 and 1,760, and the busiest node used 1.3 to 1.4 times the mean CPU.
- **Leaders do move by measured load, but only within a cell.** They did so about 160 times in the first runs at 1,500 and 2,200 on 400 machines. A slow machine still follows, relays and serves its clients, and a cell of three slow ones has nowhere to go.
  Moving replicas by measured speed is still not built.

The fix of change 5 was measured after a restart. The run at 1,500 a second that came first was then worse than before, with a p99 of 1.1 s against 0.4 s and timers 3.9 s late. We take the cold start for the cause, and did not repeat it.

## Failovers

[The published figures](runs/2027-01-10-figures-of-earlier-builds.md#faults-and-overload) are from a later attempt on a quiet machine, where a sixth run of the failover was cut off without figures. A node that had been away for 11 s was slow to lead again because it was catching up, which took 23 s at 5,500 shipments a second. In the first attempt, the machine's cores waited for their host for half of the time, and the p99 was 170 to 840 ms before any fault.
The longest start then took 0.7 to 1.0 s after a kill, and 1.0 to 1.4 s after a pause. With 6% of the shards down, starts kept 93% of their rate and the feed 83%.
