# Weighing cells by measured speed

Date: 2027-01-10
Status: changed by [a later decision](2027-01-10-slow-machines-stop-deciding.md), which measures at the founding, and swaps no nodes. The later weighing has given way to [leads that flow](2027-01-10-leads-that-flow.md).

## The problem

Four hundred rented machines of one type ran at 0.36 to 1.41 of their mean speed. All cells had equal shares, so the slowest set the capacity, and
[under overload a cell runs at the speed of its slowest machine](2027-01-10-a-slow-machine-under-overload.md). Hosts are also often slow for only a minute, and a move copies data and may split a shard for good.

## What is measured

The first two rows were judged on paper.

| Measure | Against it |
|---|---|
| The meter's work in each second of processor time | It depends on the size of the batches and on what the node leads. A node that is given less looks slower, and would be given less again. It also misses time that is stolen. |
| The time that `/proc/stat` shows as lost | Steal accrues only while a node wants the core, so it follows the load too. It misses a slow processor. |
| **A trial: sorting for 15 ms** | It costs 0.15% of one core. It sees no disk, network or memory bandwidth, and overrates a core that is shared with a neighbour who sleeps often. |

A trial gives the speed of a core times the part of it that the process gets, so a node's power is that times its cores.

One node asks all the others once a minute. Reports that nodes send by themselves would be a change of the catalog each, and would come at different
times, so that a load which slows all alike would look like a difference. No trial runs in an idle cluster, or in one of a single cell.

## Staying calm

- Some node must have been half busy in each of ten rounds. Each round is divided by its mean.
- The gain is judged by the speeds nearest to the recorded ones that nine of the ten rounds allow. It must be 15%, assuming that each cell already balances its leads perfectly.
- Nothing is weighed while a move is under way or due. One change then sets all speeds and cells, since each step on the way would make splits of its own.
- Two nodes swap cells only if that adds 5% to the two cells, and crowds no zone or machine more. The total power rises with each swap, so they end.
- The planner paces the moves as after a join.

## The first design lost

"Weigh the cells by the measured speed of their machines" gave each cell a share by its slowest node, as we do for cores. On six local processes it made things worse:
it refused 4% of 6,500 shipments a second, where equal shares refused none. A slow node already passes its leads on, and following is cheap, so that model idled its two partners.
A cell's power is now the mean of its nodes, unless the slowest could not even follow, and the quicker nodes lead more. That holding replicas is 45% of a node's work is an estimate, not a measurement.

These are the planner's own figures for nodes of two cores with the spread above, from `go test ./internal/cluster/catalog -run Frees -v`. Capacity is a share of the sum of all speeds, by each design's own model of costs.

| Nodes | By the slowest: moves, shards, capacity | **With unequal leads** |
|---|---|---|
| 12 | 27, 33, 0.83 | 5, 28, 0.92 |
| 48 | 64, 110, 0.83 | 16, 107, 0.90 |
| 400 | 550, 867, 0.82 | 139, 900, 0.89 |
| 400 in three zones | 570, 867, 0.75 | 136, 904, 0.83 |
| 400 in zones of 50, 25 and 25% | 481, 872, 0.40 | 134, 899, 0.73 |

Equal shares have 0.36 in that model, or about 0.64 if leads are passed on perfectly. Most of what is still missing is the planner's tolerance of 15%. Cells that borrow nodes from a smaller zone choose them without regard to speed.
Drawing all speeds of 24 nodes anew and weighing, 10 and 100 times over, turned 48 shards into 88 and 177, since pieces that exist are used again.

## In the simulation

Twelve nodes had that spread, and were offered the parcels of `slow_machine_test.go` for 10 s at each rate. The figures are the percent refused, for three seeds.

| Starts a second for each node | 18 | 24 | 30 | 36 | 42 | 48 |
|---|---|---|---|---|---|---|
| Equal machines | 0 | 0 | 0 | 0 | 0 | 2.8 to 4.5 |
| Equal shares | 0 | 1.5 to 4.5 | 3.8 to 5.0 | 5.0 to 6.5 | 4.6 to 6.9 | 8.5 to 11 |
| By the slowest node | 0 to 3.3 | 0 to 4.4 | 3.6 to 7.3 | 4.9 to 14 | 11 to 24 | 17 to 34 |
| And the two mends below | 0 | 0 | 0 | 0 to 0.3 | 6.0 to 7.4 | 11 to 16 |
| **And unequal leads** | 0 | 0 | 0 | 0 | 1.0 to 3.2 | 6.6 to 9.9 |

So the highest rate without refusals doubles, from 18 to 36. The goodput at twice the capacity does not change: 36 to 42 with equal shares, and 40 to 43 when weighed, since the other cells are then full anyway.
The last row was measured once the moves had ended, and the two before it after 30 s of load.

The third row showed two faults. We mended them together, and did not measure them apart.

- **A small shard counted as a whole rival.** A shard's assured speed was its core divided by the number of shards. A piece of a tenth therefore halved the timers that the large shard beside it accepted,
  and a node that was half idle refused starts. Every cluster that has grown had this. The core is now divided by slots, so the parts still add up to one core. A small shard now has less room for a storm that is all its own.
- **The slow node got new replicas before it lost its old ones.** It was then too far behind for any move to end. It now gets none while it holds more than its share, unless nothing else can move.

`TestWeighedCellsCarryMore` first failed with and without weighing, because the watch on readiness saw the overloaded slow node fall behind. The script now records the unequal speeds as a fault.

## On local processes, and why it is off

Six nodes shared three cores in fixed turns, by stop and continue signals. Two nodes of one cell got shorter turns. Rounds lasted 2 or 3 s, so the trials took 3 to 5% of a core,
and the load was measured for 10 to 12 s, soon after the moves. The host was noisy: the same work took 0.25 or 0.37 cores in different runs. Each row is one pair of runs, and no answer was wrong.

| The slow nodes' speed, as weighed | Shipments a second | Refused with equal shares | Refused when weighed |
|---|---|---|---|
| 43 and 54% | 7,000 | 7.4% | 5.5% |
| 46 and 48% | 6,000 | 0 | 2.2% |
| 29 and 30% | 6,000 | 4.5% | 11.4% |
| The same | 7,500 | 7.5% | 9.5% |

The trials found the slow nodes, and the shards moved as planned, but it mostly lost. In two more runs the cluster was not weighed at all, and we did not find out which condition had failed.

We had expected the slow cell to be the limit. But a slow node passes on its leads, the client steers around it, and it then follows a whole cell on a tenth of a core. So the quick nodes were about as full as the slow ones already.
The likely cause of the loss is that weighing took them from three replicas to as many as six, and [shards are not free](2027-01-10-merging-shards.md). Trials and the aftermath of the splits add to that. We did not measure these apart.

The simulation charges nothing for a shard or a client, and its client does not steer, so it overrates the gain. Weighing would also begin its copying just when a cluster is busy.
It stays off until a run on separate machines shows a gain. The two mends are in force in any case, though the second matters only once nodes have speeds.
