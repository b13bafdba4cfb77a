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
[What remains](bugs/2027-01-08-client-queue-hides-overload.md) is a known issue.
