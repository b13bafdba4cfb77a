# HTTP without a goroutine for each connection, and a door for starts

Date: 2027-01-08
Status: current. It continues [unary calls](2027-01-08-unary-calls.md) and [the way of a request](2027-01-08-way-of-a-request.md).

## The problem

A shipment took 482 µs through REST and 378 through Zeebe's protocol, whose two reads also use REST, against 240 on the stream. And at seven times a node's capacity, such calls waited for seconds instead of being refused.

## Halls

We had twice put the gain of polling all connections from one goroutine at 8% or less, and not built it. That left out the stacks. In a profile of an overloaded node, growing them took 7% and scanning them 4%,
because each collection shrinks the stack of an idle connection.

| Option | Why not |
|---|---|
| A library with an event loop, such as gnet | It replaces `net.Conn`, and with it TLS, the places, the timeouts and every `http.Handler`. |
| A goroutine that only waits for input, and hands the request to a shared one | It keeps the two wake-ups and the empty read. |
| **A hall that takes only what cannot wait, and hands all else back to a goroutine** | |

Only the last was built (`serve/hall.go`). It runs the same parser, handlers and TLS, so there is no second server. Seven routes use it. Other systems than Linux keep their goroutines.

Each of three one-core nodes ran one of two builds under one load, in two runs between which the builds changed places. The machine was busy, and the generator was the limit, so the nodes were 63 to 73% busy.

| Change | Load | The node's CPU time | HTTP's own |
|---|---|---|---|
| Halls | REST, 4,000 a second | -5.9% and -6.1% | -18% and -17% |
| Halls | Zeebe, 4,500 | -0.9% and -6.7% | -14% and -17% |
| Shared maps of headers, and fetching the next connection ahead | REST, 3,300 | -1.1% and -5.4% | -10% and -8% |

**So the earlier estimate of 8% was about right, and our hope for a fifth was not.** Over two fifths of what is left is the kernel's one read and one write, and no part of ours has over 2% of a node.
A request took 45 µs in those runs and under 20 on a saturated node, probably because a small batch finds the code and the sockets out of the cache. The hall's lingering was not measured by itself.

**The goal of 2,800 a core is missed.** In [the published runs](runs/2027-01-08-throughput.md#after-the-fourth-round-of-speed-work), Zeebe's protocol missed the limits at 2,570 with 346 µs, and REST at 2,300 with 439.

## The stream

The gateway, the frontend and the router are 15 to 17% of a node, against an assumed floor of 5%. **No step among them is large, and they are unchanged.** These are shares of 53 s of profiles at 9,000 shipments a second.

| Step | Share of a node |
|---|---|
| The client's socket, nearly all in the kernel | 2.5% |
| Decoding a request; checking it | 0.6%; 1.4% |
| The frontend, with the fingerprint and the encoding of the command | 2.6% |
| Sending a call, and receiving it into the leader's queue | 2.5% |
| Delivering a reply; encoding the response | about 3.5%; 1.1% |
| The router's tick | under 0.2% |

Two more designs were built as experiments (`56aa7375`), and measured side by side in the same way.

| Design | Result |
|---|---|
| The stream goes from the checks straight to the engine | It saved 1.2% and 1.9% of a node. The profile puts 1% in the metrics, which we keep, and under 0.2% in the three other wrappers together. |
| Two more routers, each on its own loop, take clients' calls | The control loop fell from between 20 and 27% of a node to between 16 and 21%, but the new loops took 5%, and the node 1% and 6% more. Each call still has to reach the mesh or its Raft group. |

The second ran with `--cores 2` on unpinned nodes, and its routers know nothing of failures. It was not run on six-core nodes, where a fifth less on the control loop might be worth its cost.

## Overload

Three nodes shared one core of a busy machine, and were offered 15,000 shipments a second for 15 s, from a standing start. That is nine times what they accepted on the stream. Each row is one run, interrupted 4 s after its load.

| Protocol | Build | Starts accepted | Starts timed out | Refusals, p99 in ms | Publications, p50 and p99 | Publications refused or timed out |
|---|---|---|---|---|---|---|
| Stream | | 24,600 | 0 | 456 | 660, 4,432 | 0 |
| Zeebe | halls, and cheap refusals without a hold | 8,900 | 0 | 976 | 1,711, 15,155 | 1,546 |
| Zeebe | with the door | 16,200 | 0 | 730 | 436, 2,204 | 0 |
| REST | halls, and cheap refusals without a hold | unknown | 41,446 | 7,885 | 5,268, 9,503 | 3,068 |
| REST | with the door | 6,800 | 0 | 2,103 | 946, 2,435 | 0 |

**Our guess was that refusals only had to be cheap, and it was wrong.** A shard first lets in a backlog of seconds, which the stream can carry. But it fills a gRPC connection's 16,384 calls, or a pool of 2,048 connections.
The starts then wait in the client, the node forgets that it was shedding, and they come back as a burst. So the door (`gateway/door.go`) refuses the starts that a shard has lately refused, while more requests are open than the node answers in 100 ms.

It decodes a start first, because it must know the process to spare the others. It skips the checks, the fingerprint, the encoding and the look-up of an earlier attempt.

These runs compare the whole change with the build before it, in the same way. The later build has other work too.

| Protocol and rate | Build | Starts timed out | Refusals, p99 in ms | Publications, p50 and p99 | Publications refused or timed out | Latest timer, s |
|---|---|---|---|---|---|---|
| Zeebe, 12,000 | `d22fe3dc` | 0 | 2,869 | 1,990, 11,305 | 1,172 | 7.6 |
| The same | after | 0 | 426 | 497, 2,742 | 0 | 2.9 |
| REST, 10,000 | `d22fe3dc` | 36,276 | 9,667 | 7,135, 9,871 | 2,089 | 5.0 |
| The same | after | 0 | 1,368 | 824, 5,022 | 0 | 2.8 |

Calls that the interruption cut off count as timed out. Publications still wait for seconds at p99, as on the stream. We take that for the first seconds of the flood, but did not time those apart.
[What remains](bugs/2027-01-08-client-queue-hides-overload.md) is a known issue.
