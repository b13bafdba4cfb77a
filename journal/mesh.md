# Who talks to whom

Date: 2027-01-01
Status: its relays are superseded by [the overlay](2027-01-01-overlay.md).

## The problem

A start, a message and a read each go from any node to any leader. So every node has something for every other in each round, and its packets grow with the
cluster although its bytes do not. On one-core machines whose network runs on that core, a packet costs about as much as applying a shipment. At 48 nodes and 500
shipments a second each, the first version's median was 178 ms.

Waiting longer saves packets, but a request has 100 ms in all. Relaying saves packets too, and adds a wait and a machine that may stall.

## What was built

48 one-core machines, 500 shipments a second each, single runs of 15 to 30 s with few residents. The machines differed by a factor of three, and the slowest sets the p99.

| design | links a node | frames a second | p50, ms | p99, ms | starts refused |
|---|---|---|---|---|---|
| direct, before [turns](turns.md) were made cheap | 47 | 1,471 | 178 | 561 | not noted |
| direct, a round every 25 ms | 47 | 1,847 | 87 | 469 | 29,508 |
| a 7 by 7 grid: along the row, then the column | 12 | 1,128 | 65 | 195 | 186 |
| a 10 by 5 grid, a round every 20 ms (`d4d3909`); a machine was lost in this run | 13 | 1,383 | 60 | 173 | 706 |
| **a de Bruijn graph,** two rounds in 20 ms (`bc92a03`) | 7 | 939 | 53 | 147 | 150 |
| 12 nodes, direct, for comparison | 11 | 991 | 43 | 101 | 0 |

The last two cost 878 and 958 µs of the process's CPU a shipment. [performance.md](runs/performance.md#scaling) has the scores.

**Why the de Bruijn graph wins.** A grid needs one set of links for the first hop and another for the second, and the second must be flushed more often, since
its frames arrive at any time. In a de Bruijn graph the same √N links serve both hops, so one timer does for all. It is also less code.

On paper we had expected direct links and the grid to tie at 48 nodes, and relays to pay only from about 64. That took a packet for 110 µs. With its
acknowledgement, and with what the host charges the machine for it, it is nearer 350, going by the core that a nearly idle node uses.

**A relay knows nothing.** It passes on whole frames, with the header that the two ends already used to notice gaps and silence. So the router's account of
what may still take effect did not change. A sender whose echo is 300 ms overdue goes direct for 2 s, and leaves out a relay that is suspect. That was not enough: between
two nodes with little to say a ping, which goes direct, was answered first, and a relay that could not reach one of them was used for ever. A gap in the frames now counts too. Raft's packets, and anything
large, always go direct. Below 16 peers a round nothing is relayed, so a small or quiet cluster pays nothing.

## Not built

- **Hubs that take turns:** each node sends one packet a round to its group's hub, so packets would be constant at any size. But a hub does its whole group's work for its turn, so turns must be
  as short as a round and clocks must agree to a few milliseconds. Frames of one pair would also pass each other whenever a hub stalled, and a leader takes a node's writes only in order.
- **Rounds at the same moment on every node.** They would cut the median. But a busy core misses a deadline of 4 ms often, and each miss costs a whole round.
- **One socket for both directions,** so that TCP's acknowledgements ride on frames. They are a quarter of all packets. The graph's links go one way, so this would help direct links only.

## Next

The graph levelled packets and CPU between 12 and 48 nodes, and not the score, which fell to 55%. A request waits 10 ms longer and depends on two more machines, so it meets the limit of 100 ms at a lower rate. And
keys are spread evenly, so the slowest machine of 48 sets the pace. Giving a slow machine fewer keys to lead is the next thing to try. Narrow signals, which take three commits in a row, suffer most. Beyond a few hundred nodes √N is itself too many, and the graph needs a third hop.
