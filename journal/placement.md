# Placing replicas when zones are uneven

Date: 2027-01-01
Status: current, and extended by [a second cell for each node](2027-01-10-leads-that-flow.md#two-cells-for-each-node)

**The problem.** A shard lives in a cell of three nodes, so that a node has few peers. No shard may
have two replicas on one machine or in one zone, where there are three. With zones of different
sizes some cells cannot manage that, and must borrow a node from outside.

**First try: the next suitable node after the leader, by id.** It kept replicas apart, but nodes of
a zone tend to have neighbouring addresses, so every leader of a large zone borrowed the same node.
It also counted a shared machine instead of a shared zone, not as well as it, and so ignored zones
altogether when all nodes were on one host.

**Now: cells first, then the least loaded.** Every cell takes what it can from its own nodes. Then
the empty places go to whichever suitable node holds the fewest replicas. For 100 nodes that lead one
shard each:

| zones, in nodes | replicas that some node must hold | first try, on one node | now, on any node |
|---|---|---|---|
| 50, 25, 25 | 4 | 27 | at most 5 |
| 45, 45, 10 | 10 | 72 | at most 11 |
| 70, 10, 10, 10 | 7 | 63 | at most 8 |

`TestPlacement` holds 13 layouts of up to 1,000 nodes to one more than the least possible.

**What it costs.** Safety wins over balance: with zones of 998, 1 and 1 nodes, the two lone nodes hold
a replica of every shard. Nothing warns of that yet. With only two zones a majority is in one of them
whatever is done, so there balance wins and shards stay in their cells, even where a cell is all in one zone.
