# Leads that flow to idle machines

Date: 2027-01-10
Status: current. It replaces the later weighing of [weighed cells](2027-01-10-weighed-cells.md).

## The problem

On 42 separate machines at 90,000 shipments a second, six nodes caused 75% of the refusals. They led 3.3 to 5 shards where 2.5 is fair, and were 8 to 13% idle, while 24 nodes that refused nothing were 13 to 28% idle.
Hosts withhold 25 to 60% of a machine's time in spells of 10 to 60 s. That is too short for moving data, so only leads can follow it.

## What can be gained

A numeric model drew speeds like those of 400 real machines: a spread of 13%, and one machine in 14 that loses 30 to 60% of its time. By the profiles of that run, leading is 30 to 40% of a node's work. The rest stays with it as
a follower, a relay and a gateway, except that clients and paths avoid a far slower machine. The figures are the rate at which 0.1% of the starts are refused, as a share of the sum of all speeds, with leading at 40%. At 30% none differs by over 0.05.

| | Two shards a node: 12 nodes | 48 | 400 | Eight: 48 | 400 | One: 48 |
|---|---|---|---|---|---|---|
| No lead moves | 0.72 | 0.62 | 0.56 | 0.62 | 0.56 | 0.62 |
| A far slower machine passes all its leads on, as before | 0.77 | 0.70 | 0.63 | 0.70 | 0.63 | 0.70 |
| **A lead passes if that lowers the greater of two loads** | 0.85 | 0.80 | 0.76 | 0.84 | 0.79 | 0.75 |
| That in cells of six | 0.87 | 0.82 | 0.82 | 0.88 | 0.87 | 0.76 |
| That with two cells for each node | 0.88 | 0.86 | 0.84 | 0.92 | 0.91 | |
| Two cells, and the best leads that a central planner could find | 0.92 | 0.91 | 0.87 | 0.97 | 0.95 | |
| Four cells, with the local rule | | | | 0.95 | 0.95 | |

So the rule gains more than the placement. With two shards a lead is a fifth of a node, which is why neither comes near one. The model charges nothing for more peers.

Other ways were judged on paper. Sending a start to an idle shard would need a second shard to recognize its repeats. Twice the shards would gain 0.03 in the model, and four times [cost 6 to 19%](2027-01-10-merging-shards.md).
A central planner would gain 0.03 to 0.05, but would hear from every node each second, and stop with the catalog.

## The rule

A node's **burden** is the metered work of the shards that it leads, plus half that of all which it holds, over its cores times their speed. A busy leader passes its lead to the follower that would then have the least burden, if that is
7% less than its own is now. No move changes a shard's work or a machine's speed, so the moves end. The details are in `internal/raft/leadership/balance.go`.

It replaces three rules that compared paces or evened out after a failover. The rule for hold-ups remains, but among busy nodes it may no longer make a follower's burden much greater than the leader's was.

| Signal | Why not |
|---|---|
| The share of its time for which a node is busy | Batches grow with the load. The median of 48 machines was 70% busy at 700 shipments a second for each core, 75% at 1,000, 77% at 1,300 and 83% at 1,600. It now only says whether a move is worth making. |
| Wall time for each unit of work, as before | It [takes load for a slow machine](bugs/2027-01-10-leads-pile-on-one-node.md), and a node that leads nothing has no figure. |
| The delay of accepted work, as for admission | It shows a full node only once starts are refused, and does not say which of two others has more room. |
| **Metered work over the speed of a trial** | It misses what slows only the engine, such as a cold cache, and clients that crowd one node. Those cause no move. |

The trial is that of the weighing, cut to 0.2 ms four times a second, and multiplied by the part of the cores' time that neither the host nor other programs take. The rest of the later weighing is deleted: it was off, took ten minutes, and split shards for good.
The weighing at the founding stays, since it is the only fine balance for nodes with one shard.

## Wrong guesses

- **That a burst should hold the leads in place.** The first build kept that condition, and moved next to nothing in the simulation. A node whose timers are late counts as bursting, so the fullest nodes were the very ones that could pass nothing on.
  The old rules had the same flaw. A burst now holds back only the moves for hold-ups.
- **That a follower's busy share plus the lead's time tells whether it has room.** Of three one-core processes, one had half a core and was full. The others were 80% busy at under half their capacity, and a lead took 33%, so it stayed where it was, and 37% of the starts were refused.
  A full node now counts as fuller by the ratio of the burdens.

## Measured

Twelve simulated nodes had the spread of the 400, and had been alike at the founding. The figures are the percent refused in four seeds, 10 s after each step.

| Starts a second for each node | 24 | 30 | 36 | 42 | 48 |
|---|---|---|---|---|---|
| While a burst held the leads, with one core | 0.2 to 4.3 | 3.3 to 6.6 | 3.5 to 4.5 | 0 to 8.2 | |
| The same with two | 0.8 to 1.7 | 0.8 to 5.3 | 0 to 7.8 | 0.4 to 7.9 | |
| **The rule,** with two | | 0 | 0 to 1.3 | 0 to 1.2 | 3.4 to 6.7 |

A run had two to six moves in 72 s, and none in the 8 s that were measured at each rate.

Three local one-core processes were offered 4,200 shipments a second, while a busy loop took half of one core. The runs alternated on a crowded machine. Before, the lead stayed in all three, and 20, 15 and 10% were refused.
With the rule it moved in two, which refused 0 and 7%. It stayed in the third, which refused 19%. A traced run of that kind showed why: the other cores were only about 1.4 times as quick, which is where a whole third of the work breaks even.
Refusals also shrink the slow shard's work, and so hide a part of its node's burden.

## Two cells for each node

Nodes with several cores are divided into cells a second time, by the same code, with their first mates as one more failure domain. Each has half of its shards in each cell. The second cell's two links replace the overlay's third ring,
so a node still has eight, and the mean path is as long: 2.06 hops instead of 2.09 on 48 nodes, and 3.20 instead of 3.17 on 399.

These runs were on separate two-core machines, each on a newly founded cluster, with every answer checked. The figures are the percent of starts refused, with the worst p99 in ms. The two halves had different machines.

| Shipments a second for each core | 48 machines | | | 12 machines | | |
|---|---|---|---|---|---|---|
| **Even machines, the old admission** | **1,050** | **1,300** | µs at 1,050 | **1,050** | **1,300** | µs at 1,050 |
| Before | 0.66 (987) | 6.4 (749) | 493 | 0.39 (201) | 4.2 (502) | 461 |
| The rule | 0.82 (376) | 4.3 (685) | 497 | 0.47 (238) | 3.8 (470) | 488 |
| The rule and two cells | 1.05 (332) | 6.0 (675) and 6.8 (695) | 511 | 0.01 (201) | 2.4 (314) and 5.4 (691) | 503 |
| **The rule, and admission by one signal** | **1,250** | **1,450,** twice | Goodput at 2,100 | **1,250** | **1,450,** twice | Goodput at 2,100 |
| One cell | 0.01 (212) | 1.70 (1,340), 0.14 (320) | 1,602 | 0 | 0.14 (351), 0 | 1,831 |
| **Two cells** | 0 (158) | 0.28 (679), 0.00 (182) | 1,657 | 0 | 0 (350), 0 | 1,847 |

The first half shows no gain beyond the noise for either change. The old admission refused on machines that were 16% idle, and those machines were so even that four in five burdens were within an eighth of their median. We nearly gave two cells up for that.
Once starts were refused only for real delay, two cells won both pairs on 48, for 1% more processor time. **That is two pairs,** and the same build differed more between them than the two designs did. The rule alone was not measured against its predecessor under the new admission.

With two cells, 1,450 is 87% of the best goodput on 48. At most 0.1% was refused there in one run of two, so the goal of 85% is near, and not yet shown to hold. No rate between 1,450 and 2,100 was tried, so the capacity of the twelve is unknown.

On 12 machines two cells cost 3% and gained nothing that shows, as the model expects. Those have no rings for the new links to replace, and in the simulation a peer for Raft takes 146 frames a second where another takes 41. So second cells begin at 24 nodes.

| | One cell | Two cells |
|---|---|---|
| Peers for Raft, usually and at most, where zones are even | 2 and 4 | 4 and 8 |
| The odds that two failures among N nodes stop a shard | 2 in N − 1 | 4 in N − 1 |
| The keys that then stop | 3 in N | 1.5 in N |
| The odds that three lost disks lose a shard, for 48 nodes | 1 in 1,081 | 1 in 540, with half the keys |
| The loss of a zone | stops nothing | stops nothing |
| A restart or a drain gives a node's leads to | two others | four |
| Moves when three nodes join a cluster of 24 to 45 | 12 to 21 | 21 to 32 |
| Moves when 24 nodes become 36, and then 48 | 24 and 60 | 24 and 60 |

The keys that are expected to stop are the same. An existing cluster moves half of its shards once, and copies two of three replicas of each.

## What is in the way

- **400 machines were not tried,** and neither were eight-core ones. The model gives two cells 0.84 on 400 against 0.85 for one cell on 12, but it knows nothing of the relays' work, which was 21% more for each shipment there.
- **Following stays.** A machine that loses half of its time is full with no lead at all. Only moving its replicas would help, and its spells are shorter than a move.
- **Burdens do not explain all.** On 48 overloaded machines they lay between 84 and 97 for most nodes, while those were 79 to 92% busy and held up for 6 to 26%. Three moves in four were still for hold-ups.
- Nodes with one core have one shard, and so one cell.
- A search asks each preferred leader for its shards at once, and asks singly for those that it does not lead. So it takes more calls while leads are away.
