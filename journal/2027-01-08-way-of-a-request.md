# The way of a request, and long reads on an idle node

Date: 2027-01-08
Status: current. It continues [the whole node](2027-01-08-whole-node.md), [unary calls](2027-01-08-unary-calls.md) and [timing the features](2027-01-08-timing-the-features.md).

## Waits of ten seconds through Zeebe's protocol

[Two runs](runs/2027-01-08-throughput.md#the-hold-and-what-ran-beside-it) had a p99 of over 10 s while their nodes were 60% busy. Their host withheld a third of all CPU time, also the generator's.
Each row below ran once, for 12 to 22 s, on a busy machine. For the last three that was very busy, and they were interrupted 5 s after their load ended.

| What is short of CPU time | Calls on a connection | Nodes busy | Starts refused | Start, p50, p99 and longest, ms |
|---|---|---|---|---|
| One node, beside a busy loop, at 3,500 a second | 2,048 | 68% | 30% | 86, 431, 952 |
| The same | 65,536 | 68% | 14% | 83, 229, 265 |
| The generator, with two cores for three nodes at 5,900 | 2,048 | 73% | none | 454, 3,306, 7,189 |
| The same | 65,536 | 75% | 2% | 628, 1,853, 2,710 |
| One node that could do about 1,000 of the 7,000 offered | 2,048 | **65%** | **none** | 5,296, **15,532**, 17,039 |
| The same | 16,384 | 91% | 58% | 1,108, 6,455, 7,451 |
| The same, on the stream | | 86% | 86% | 239, 596, 1,362 |

The fifth row looks just like those two runs, and the third is a milder form.

- **Calls beyond 2,048 waited in the client,** in no fair order. The node's own queues stayed short, so it shed nothing. A connection may now have 16,384 (`5712d506`), for which its memory account pays.
  We stopped short of 65,536, because the check of deadlines visits every call.
- **A generator that was the limit did not say so.** With grpc-go and net/http, it takes 320 µs for a shipment, against 65 on the stream. A report that misses a limit now names a generator that sent over 5 ms behind its plan.
  Its share of CPU time would not do, because a host can withhold the rest.

**At seven times what a node can do, unary calls still wait for seconds.** Reading and answering them took 39% of the node, and applying the log 8%. Megabytes also lay in the sockets, most of them answers that the client had yet to read.
Through REST, a node that was stopped for 60% of the time and offered 5,000 a second let 39% of the starts time out. In all these runs no journal that was read showed a timer over 1.3 s late, but the interrupted ones read none.
Two guesses were wrong. Giving gRPC connections turns of their own, instead of behind the HTTP connections, left the worst p99 over 11 s on that stopped node. Not pacing gRPC's refusals left it at 7 s in the sixth row's run.
Rendering each refusal's status anew is 8% of the node, and would be the next thing to remove.

## From the socket to the log

The gateway, the frontend and the router took 43 µs a shipment, against an assumed floor of 10. **They now take about 3 µs less.** With the decoding of frames and the kernel's part they were 17.7% of a node's profile, of which
allocating was 2.7%. So even a way without any allocation could not come near that floor.

For most comparisons, each of three nodes ran another build under one load, twice, and the builds changed places. The unit is the time that the same node spent in its shard's commands.

| Change | What it gains by itself |
|---|---|
| **Recycled requests, calls and replies,** with one task of the control loop for all of an entry's replies, and their requests fetched ahead together (`dd5321f6`) | These parts fell from 0.70 and 0.66 units to 0.63 and 0.68, which is under 1% of a node. Their allocating fell from 2.7% of the profile to 1.9%, and the router's misses from 0.9% to 0.5%. They make about 3.5 KB less garbage a shipment, of 43. |
| **A small instance's view is answered at once,** without a task and its three closures (`829bbc8e`) | Reads and leases fell from 0.24 and 0.23 units to 0.21 and 0.20, which is 0.6% of a node on the stream. |
| A view of the default tenant is not searched for qualified names | 0.4% of a node, all of it on the control loop. |

Recycling gains less than the allocator's share suggests. Only memory that is used again within the same batch is still in the cache, as a decoded request is. A call or a reply that has lain in a pool for one round is missed
just as a new one is, so decoding frames became no cheaper.

| What lost | Result |
|---|---|
| One batch for each interval in each direction of the stream, instead of two and a half | 0.61 and 0.58 units, so 1.5% of a node. But by calculation it adds 7 ms to the mean request at the longest interval, and the score ends at a limit on latency. |
| Fetching an HTTP connection's memory ahead whenever it wakes (`f5f0b812`) | HTTP took 3.59 and 3.49 units beside 3.63 and 3.53. |
| Passing responses on as bytes | It was not built. Decoding and encoding them again is 1.1% of the profile, and the gateway must see into them for callers whose roles hide some things. |

What is left is spread thinly. At 9,000 a second, reading and submitting a batch took 5.3% of a node, of which the checks and fingerprints of variables were a fifth. The client's socket took 2.8%, mostly in the kernel.
Decoding calls and replies took 1.8%, sending and admitting calls 2.0%, delivering replies 2.6%, and encoding responses 1.1%.

## Long reads

Long reads had a quarter of a shard's loop even when nothing else wanted it. A share that follows the node's load had been weighed and dropped, because the reads raise that load themselves. They now go by the shard's writes alone:
each entry keeps them to a quarter for twenty times as long as it took, and otherwise they get three quarters (`47433a7a`). So a burst of timers has its share back after its first entry.
The price is that a flood of searches on a quiet node lengthens the batch interval for its few writes.

`millrace tasks` asked a node to sort, which it does for at most 5,000 matches. An index by priority would not help where all tasks have the same. The command now reads all the matches, and keeps the most urgent.

| Among 100,000 instances, one run each | A quarter | Three quarters |
|---|---|---|
| The first page by a variable without an index | out of time after 1.5 s | 0.6 to 0.9 s |
| Listing all in the Go client | 5.6 s | 2.2 s |
| `millrace tasks` | 8.1 s | 3.8 s |
| The whole feed through REST | 7.6 s | 7.3 s |

We had blamed the quarter for the feed's time too. But that benchmark has one reader, which asks the shards in turn, so each shard rests for long enough anyway.
