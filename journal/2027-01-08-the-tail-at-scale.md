# The tail on many machines

Date: 2027-01-08
Status: current. The night's timers meet their goal, and 400 machines have a score. **It is still not flat.** This continues [three crossings](2027-01-08-three-crossings.md). The [reports](runs/results/README.md) are `tail-*`.

## The questions for separate machines

On one machine, links have no delay, packets are cheap and all cores are equally quick. So it cannot answer these.

1. On 48 machines, in which phase and on which node does the slowest hundredth of the writes spend its time, and where does the fixed CPU time go?
2. Which intervals, graph, number of copies and rule for the lead give those 48 the shortest tail?
3. What share of the score of 12 do 48 and 400 keep with the best of them, and how late are the timers of the night on 400?

## Where the time goes

Commit `06ebac14` traces a sample of the writes, and switches all nodes between designs by the clock. The machines had two cores and no residents, unless the text says otherwise. Each table is from another
set of them, so only its own rows can be compared. Times are in ms. A *window's p99* is the median over windows of 2 s, and it varies by about 10 ms for one design.

At 1,300 shipments a second on each of 48, a publication's median was 56 ms, and its p99 123.

| Part of a publication | Each | In all |
|---|---|---|
| The client's two links and lingers | | 7 |
| Three crossings of 2.2 hops, of which about half is the wait for a flush | 8.9 | 27 |
| Two waits for a batch | 3.7 | 7 |
| Two commits | 6.5 | 13 |
| Applying twice | 2.3 | 5 |

- **Six nodes led the first shard of 48% of the slowest hundredth, and the second of 43%.** Each stood still for 5 to 13% of the time, against 1% for the usual node. Five lost 9 to 23% to their hosts, and one had a slower processor.
  On those nodes every phase was slow. In another run, 80% of the slowest hundredth met a node that was then losing a quarter of its time, against 19% of all requests. For collections the shares were 35 and 22%.
- **They kept their leads because the rule compares unlike things.** A leader's present delay must exceed twice a rival's recent *worst*, plus 5 ms. A node that freezes for 20 ms a few times a second has an ordinary delay at most ticks.
- **Up to a third of the packets were bypasses that nothing called for.** A node began 1.7 a second, and 22,578 of 22,637 were for a missing frame. Nothing had been lost. A large frame takes one path, paths change, and a bypass is quicker than the
  overlay, so frames overtook each other.
- **The fixed cost is the rounds'.** Judging by longer intervals, Raft's rounds take about 18% of a machine, the overlay's flushes 9% and the clients' batches 6%. The second copies take at most 2%.
- The generators were a quarter busy, and mostly sent 0.2 to 0.3 ms late on average. In a few runs, one stalled for 0.2 to 0.4 s.

## What was kept

A node now measures the share of its time for which it is **held up,** by how late its flushes are (`mesh/holdups.go`). Leads move by that (`leadership/balance.go`), and one bit in each frame lets every node's paths avoid it.
These are three turns of 14 to 16 s for each design (`3e83264e`), on a slow set of machines. The first row followed the forced return of all leads, which makes it too bad: twelve nodes do not relay, so their first two rows are one design.

| | 48 at 1,300: median | a window's p99 | 12 at 1,800: median | a window's p99 |
|---|---|---|---|---|
| Neither | 74 | 219 | 54 | 132 |
| Paths avoid a node that is held up for 7% | 75 | 167 | 55 | 105 |
| Leads move at twice a follower's share plus 4 points | 68 | 147 | 51 | 89 |
| Both | 68 | 136 | 51 | 92 |
| Both, at 4% and 2 points | 67 | 136 | 49 | 83 |

With 2 points, 48 nodes beyond their score moved 203 leads in 110 s. Those moves had only 6% of the slow requests, but each ends the leases of a shard's jobs. So the margin is now 3 points, the average is over 3 s instead of 2, and a replica leads for at least 10 s.
A single cell does not measure its hold-ups. One lead may be a third of its work, and we have not tried the rule there.

- **A frame that overtakes another waits for it,** for up to 80 ms (`mesh/order.go`). At 1,200 a second, bypasses fell from 334 packets a second to 10, machines were 3 points less busy, the median fell from 54 to 51 and a window's p99 from 98 to 85.
- **A leader's replies and envelopes always leave at once.** They used to wait if the overlay had just been flushed. A write's time in the mesh fell from 18.0 to 16.6, for 9% more packets.
- **Three rings,** and an interval under load that is 1.4 times as long. At 1,450 a second with residents, a window's p99 was 111 with neither, 106 with the rings, 104 with 1.5 times the interval, and 101 with both. The rings cut the time in the mesh from 19.0 to 16.2.
- **A node that relays defers no receipts.** In that run deferring saved nothing, probably since one of a node's six groups nearly always has a late replica. It made a commit 7.5 instead of 6.9, and a window's p99 111 instead of 104.

## What lost

The intervals are near a flat optimum. Whatever shortens a wait adds load, and the load then costs as much.

| Design, at 1,200 or 1,300 a second on 48 | Result |
|---|---|
| No relays, with intervals of 12 or 18 ms | Medians of 79 and 77 against 65 just before, and 4,650 and 3,630 packets a second |
| One ring | A median of 70 against 57 |
| Four or seven rings with fewer flushes | 60 and 62 against 54 |
| One copy of each frame | 1.8 ms more in the mesh, and 15 to 18 more for the slowest hundredth |
| Batches of 5 or 12 ms, flushes every 3 or 6 ms, lingers of 1.5 or 6 ms | Medians 1 to 7 ms longer. At 600 a second, an interval of 5.5 ms did gain 5 ms, for 7 points of load. |
| A budget that never gives way | The same median within 2 ms, and no shorter tail |
| No early acknowledgements, or no packet for the later ones | Commits 0.3 and 1.3 ms longer |
| 2, 4, 6 or 10 threads instead of 3, or kernel time slices of 0.3 ms | Two cost 6 ms. The others changed nothing. |
| Reading ahead the mailboxes whose waits a signal closes (`c0bd5139`) | Half of 48 nodes had it, by turns, in four nights. A node's summed lateness had medians of 197, 426, 250 and 144 s with it, and 234, 224, 193 and 223 without. |

Moving slots between cells was not built. Most slow spells lasted a minute or two, and other machines were the worst in each run, so a move would mostly come too late.

## The scores

These have 200,000 residents a node, and holds of two minutes. The machines' memory was touched beforehand, and chrony kept their clocks.

**The first attempt, on `40cebd14`, gave no score, and we broke it off.** The p99 of 48 was 177 to 395 ms from 670 to 1,350 a second a node, and that of 12 was 117 to 677 ms from 750 to 2,000. Over six seconds, thirteen of the 60 machines
lost 26 to 52% of their time to their hosts, and one generator lost 30%. Moving the lead does not cure that, because such a machine still serves its share of the clients.

The second ran `97b937ac` on other machines. Its generators were the 18 least disturbed of 21, and the servers were not chosen. Both small clusters searched at the same time, beside the nights of the 400.
Their later holds also overlapped the search of the 400, which may have shared their hosts.

| Nodes | Score | Share of 12 | Best probe, for a core | Holds that missed, with their p99 | Frames a second, and peers | The score of `a2e60707` |
|---|---|---|---|---|---|---|
| 12 | 1,155 | | 1,438 | 1,438 (128), 1,338 (102) | 1,630 and 11 | 813 |
| 48 | 934 | 81% | 1,006 | 1,006 (109) | 2,010 and 8.5 | 257 |
| 400 | 499 | 43% | 500 | none | 2,420 and 10 | none |

**Those shares are on the kind side.** Twelve missed 1,338 by 2 ms, and the search then stepped down by 14%. By the best probes, the shares are 70% and 35%. The earlier build ran on other machines, so the last column does not isolate these changes.

## The night

Two nights on the 400 had their latest timers 1.9 and 1.6 s late, against 4.7 s before. The last deliveries took 1.5 and 2.8 s, and we did not find out why the second took longer. Nothing that was kept is aimed at a burst, so we take the gain to come from the
slowest machines' passing their leads on beforehand. That was not measured by itself. Four rehearsals on 48 other machines gave 1.5 to 1.8 s.
A node was lost by SIGSTOP, and `verify` did not run beside it. The nodes were restarted only before the first night, and the page caches were dropped before both. After the first a node had 82 peers on average, and after the second 19, which we have not explained.

## What is in the way

**The hops.** At their scores, the nodes of all three sizes use about 0.8 of a core, and a publication's median is 47, 54 and 60 ms. On 400 its p99 is only 1.6 times that, so little of the tail is left to remove.
Three crossings of three hops each wait nine times for a flush and a link, and quicker flushes cost the time that they gain. A client that knows the shards would save most of two crossings. Nodes that only relay would save a hop in each.
Machines with more cores should also be flatter, since the rounds cost the same on any node. None of these has been tried here.

## One machine

These are one-core nodes with 3,000 residents each, at `30296522`. Each rate of 12 s had a fresh cluster, and the best was then held for two minutes at 5% less.
**The runs on 12 are void,** because the machine's cores waited 1,360 s for their host in 330 s. All of them missed, down to 1,760 a core. The probes of `shipments` on 24 were disturbed too, which made its hold too easy.

| A second for each core, with the p99 in ms | Probes within the limits | Beyond them | The hold |
|---|---|---|---|
| `shipments` on 24 | 1,498 (87), 1,542 (76) | 1,594 (113), 1,772 (232) | 1,464 (46) |
| `early` on 24 | 1,702 (88), 1,759 (100), 1,811 (99) | 1,872 (102) | 1,720 (81) |

Against [an earlier build's](2027-01-08-three-crossings.md#one-machine) best probe on 12, which was warm, that of `early` is 82%.
