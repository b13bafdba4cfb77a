# A mesh whose cost does not grow with the cluster

Date: 2027-01-01
Status: current, and continued in [a later entry](2027-01-01-flatness.md). It replaces the √N relays of [the first mesh](mesh.md).

## The problem

The score on one-core machines fell from 476 at 12 nodes to 262 at 48. Before changing anything, we ran `3414d3b` on 400 nodes, eight to a machine.

**It could not load 80,000 instances.** The cluster formed in 2 s and was quiet while idle. The first requests made every node dial every other, and each machine then held 6,700 connections.
Acknowledgements became late, so frames left the relays and went directly, which made them later still. Eighty of the nodes logged 52,000 dropped connections in 97 s,
and their leaders gave up the lead 173 times, mostly because they could no longer read their followers' clocks. After the first 5 s, about one instance a second finished loading on one generator. The nodes' cores were mostly idle.

So the old mesh was not merely slow at that size. Its fallback for a lost relay was also its response to congestion.

On twelve one-core machines at 600 shipments a second each, we measured what a packet costs. A node sent 1,040 frames a second, which were **1,800 packets,** because each connection
carried frames one way and TCP's acknowledgements the other. The machines' network runs in software, and took about 27% of the core for that. The node itself took 37%.

## What was built

- **An overlay of fixed degree.** A node is linked to its cell, to up to seven other nodes of its machine, and to its neighbours on two pseudorandom rings. A frame carries its path,
  and acknowledgements and pings take the same way. A relay whose next hop is silent or slow finds another path.
- **A bound on the fallback.** The two ends still go direct when an echo is late, but a node does so for at most 16 peers at once.
- **One connection for both directions.** That cut the packets of a node at 700 a second from about 1,700 to about 1,450.
- **One latency budget.** All batching waits are shares of one interval, and add up to at most 56 ms on paths of up to three hops. They used to add up to 84 ms.
- **A metric of where writes spend their time,** and of each link's round trip. It is how the next section's figures were taken, and how [slow machines](2027-01-01-slow-machines.md) were found.

## The options

A first estimate said that the shape of the graph hardly matters. For the same packets a second, a star of hubs and a random graph of degree six both delay a frame by about 15 ms at 48 nodes. Hubs need fewer
packets for each round, but more hops. So the forwarding code was written for any graph, and the graphs were compared on real machines.

Each table is one run on 48 one-core machines at 550 shipments a second each. All nodes switched to the next setting every 10 s, three times round, so the settings met the same noise.
The times are those of writes as their first node saw them, without the client's share. The switch was scratch code. Commit `364a884` has the same settings as environment variables, including hubs.

| first run | between flushes, ms | median, ms | p99 in each of three turns, ms |
|---|---|---|---|
| one ring and the cell | 4 | 54 | 134, 153, 167 |
| two rings and the cell | 10 | 49 | 126, 114, 127 |
| **two rings and the cell** | **7** | **46** | **120, 113, 107** |
| the same, with leaders' batches of 12 ms | 7 | 43 | 91, 106, 115 |
| the same, with batches of 20 ms | 7 | 49 | 103, 121, 109 |
| two rings and the cell | 5 | 45 | 131, 119, 113 |
| three rings and the cell | 10 | 47 | 100, 150, 112 |
| four rings and the cell | 14 | 49 | 106, 113, 118 |
| two rings, and frames to the cell do not wait for Raft's packets | 8 | 51 | 136, 174, 177 |
| two rings, and clients linger for 3 ms instead of 7 | 7 | 51 | 148, 127, 164 |

The second run had 10,000 residents a node and a build that allocates less, and the machines may have been quieter. Its hubs were ordinary nodes with shards. They were picked by hand as the quickest
machines of the first run, which is better than an election could do.

| second run, with batches of 14 ms | median, ms | p99 in each turn, ms |
|---|---|---|
| **two rings and the cell, flushed every 7 ms** | **39** | **75, 79, 71** |
| 7 hubs, flushed every 8 ms | 40 | 94, 182, 112 |
| 7 hubs, flushed every 11 ms | 45 | 83, 104, 84 |
| 10 hubs, flushed every 7 ms | 39 | 96, 123, 95 |
| the graph, and a leader sends at once only to its quicker follower | 39 | 89, 111, 103 |
| the graph, without delaying TCP's acknowledgements | 40 | 74, 83, 85 |
| the graph, with batches of 10 ms and a linger of 10 ms | 36 | 66, 74, 90 |

With no relays at all, 48 nodes at 500 a second each refused 6% of the starts, and a start's median was 84 ms.

## Why the graph won

It had the shorter tail in every turn. It also needs no election, no role and no special case for a lost hub, and a node's links are the same at any size.
With hubs, either the hubs' links or their members grow as √N.

An earlier prototype had shown hubs to be much better than the old mesh. Its hubs held no shards and had cores of their own, which the contract's one shard for each node rules out.

## What was weighed and not built

**Flushes in step across the cluster** would let a frame cross all its hops in one wave, with the hub's role rotating so that all nodes share it. On paper it gives the same median for about a third of the packets.
But a node that misses its slot by a millisecond costs a whole period, and these machines freeze for 20 ms several times a second. It is the next design to try on machines that keep time better.

## Wrong guesses

- **That the Go runtime's monitor thread caused the 18,000 context switches a second.** More timer slack changed nothing. Two thirds of them belong to the machines' network.
- **That shorter waits would help once packets were cheaper.** Below 7 ms they did not, and a shorter linger made everything slower.
- **That short probes on a fresh cluster show the steady state.** Their first three seconds held a third of all slow writes.

One transfer was taken to be enough to lend the lead. Raft abandons a transfer after 0.8 s, so under load it failed whenever a round trip took longer. The leader now keeps it up for three times as long.
On three nodes, with 700 ms each way at one of them for 12 s, 59 attempts through the other two were unknown before, and none afterwards. The slowest reply took 2.7 s instead of 7.1 s, and the latest
timer was 2.4 s late instead of 1.9 s. Each build ran once.

## What it costs

A message is sent 2.2 times on average at 48 nodes. Paths grow with the logarithm of the size, so the bytes that a node passes on do too. Beyond three hops the waits exceed the budget, because a node's packets are held constant instead.

## The result, and the next bottleneck

On one set of 48 machines in turn, the old mesh had a p99 of 176 to 324 ms at every rate, and the overlay 92 to 109 ms. It loaded residents 2.2 times as fast. But 48 nodes
[still scored less than 60%](runs/performance.md#the-first-overlay) of what 12 did on those machines, because a relayed request's p99 is near 100 ms at any rate.

A relaying node first used a shorter interval when it had little load. At 25 shipments a second that cost 1,200 frames a second, so it now always uses its whole budget. That also raised the median at that load
from 26 ms on 48 nodes to 45 ms on 400, and the two rules have not been compared on the same cluster at a moderate load.

The next bottleneck is the fixed cost: 900 frames and 200 syncs a second keep a slow machine about half busy before any shipment. Flushes in step would cut both, since a cell's three batches would then share their syncs.
