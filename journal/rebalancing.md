# Deciding what moves

Date: 2027-01-01
Status: current, and extended by [joining beside a dead node](2027-01-01-join-beside-a-dead-node.md)

## Problem

Throughput is that of the busiest node, so keys must be even. But shards do not merge, so each split is for ever, and
each node should keep a handful of peers.

## Options

| | 12 nodes become 13 | 12 become 23 |
|---|---|---|
| Halve the largest shard | one move | one node is left with 1.92 of the mean |
| Make all shares exact | 12 splits, and the square of that over a cluster's life | even |
| **Pass pieces from the heaviest to the lightest, within a band** | a few splits | within the band |

The first two rows are arithmetic; only the third was built. Slots pass while a node is above 1.15 or below 0.75 of the mean,
in pieces of at least a sixth of a share. The planner is a function of the catalog alone, so any leader goes on where the last
stopped. From its tests, on nodes of one core:

| growth | moves | shards | shares of the mean |
|---|---|---|---|
| 3 to 9 at once | 6 | 9 | 1.00 |
| 12 to 24 at once | 12 | 24 | 1.00 |
| 500 to 1,000 at once | 500 | 1,000 | 1.00 |
| 1 to 13, a node at a time | 12 for the last node | 38 | 0.76 to 1.08 |
| 1 to 100, a node at a time | 15 for the last node | 325 | 0.77 to 1.10 |

Growing in batches is much better, which is why the planner waits for a lull.

## Cells

A node's cell is now in the catalog, since dealing them afresh would move everything. Three newcomers make a cell. Fewer join
the smallest, and six part into two. A cell that loses a node takes a newcomer, or else one from a larger cell, or else is dissolved.

## Who says that a node is dead

Heartbeats to the catalog would be its only load that grows with the cluster. Instead a node that *leads* a shard, and so is in
touch with a majority, reports a neighbour that has been silent for the period of grace. A node that finds itself given up says
that it is back. A false report thus costs two changes of the catalog, and no move, because of the lull.

## A thousand nodes

In the simulation, one run of each size (`go test ./internal/testing/sim -run LargeCluster -nodes 1000`, which takes 14 GB). A cluster is
founded, stands idle, runs shipments, and loses a fiftieth of its nodes at once, each of another cell and one of them the catalog's. Rates are for
a second of simulated time, and frames count both ways.

| | 100 nodes | 1,000 nodes |
|---|---|---|
| idle, mean node: frames; bytes; functions run | 90; 9,542; 159 | 92; 9,879; 160 |
| idle, the catalog's busiest node | 129; 13,676; 206 | 131; 13,941; 209 |
| nodes lost | 2 | 20 |
| from the loss to rest, with a grace of 3 s | 22.6 s | 27.4 s |
| changes of the catalog in that time | 40 | 262 |
| the busiest of the catalog's first nodes in that time | 270; 29,778; 388 | 610; 68,932; 748 |

No start was lost. What still grows with the cluster: every node keeps the whole history of the catalog, two changes for a move, and
copies its lists of members and shards for each.
