# Unary calls, and the way to the leader's queue

Date: 2027-01-08
Status: current. It replaces grpc-go's and net/http's servers, and the accounting around them in [the memory budget](2027-01-01-memory-budget.md).

## The problem

Stock clients make one call for each request, and a shipment takes five. At 3,500 shipments a second on three one-core nodes, those cost
287 µs more through Zeebe's protocol than through our stream, and 337 µs more through REST. That is about 60 µs a call. Profiles put
20% of the Zeebe run in grpc-go, of which our own code was a ninth, and 43% of the REST run in net/http and its handlers.

The floor for HTTP/1.1 is a read, a write and a wake-up for each request, since a connection has only one at a time. On loopback, where
the write also pays for the receiver's TCP, the kernel and Go's scheduler take 13 µs for that. Calls on one gRPC connection can share all
three, so their floor is the decoding, about 3 µs.

## The servers

grpc-go was tuned already, with stream workers, static windows, a buffer pool and a codec without reflection. To see what the libraries
can do at best, each server ran alone on one core, with a handler that does nothing. Two hundred callers sent 450 bytes each, 10,000 times a
second in all, and were answered in batches every 5 ms. The libraries ran without our guards, and our servers with them.

| Server | µs a call, in three runs on a busy machine |
|---|---|
| grpc-go, tuned | 21.6, 31.2, 31.7 |
| `gateway/rpc` | 11.8, 12.8, 11.2 |
| net/http, without any timeouts | 32.7, 29.8, 33.1 |
| net/http, with ours | 34.0, 23.6, 35.3 |
| fasthttp 1.40, with a handler of its own kind | 20.1, 21.6, 23.2 |
| `gateway/serve` | 19.4, 24.4, 23.8 |

**gRPC.** grpc-go gives each call a goroutine, several contexts, two timers, a map of metadata and three trips through its writer's queue, and no
option removes those. `gateway/rpc` keeps x/net's framer and HPACK decoder, and grpc-go's generated services, statuses and TLS. The goroutine that
reads submits a call, and the one that writes renders all waiting answers into one write. One timer serves a connection's deadlines. It also owns
its buffers, so the 660 lines are gone that followed grpc-go's frames from outside to guess its memory.

**HTTP.** fasthttp is as fast as our loop. It was not chosen, because its handlers cannot tell that a client has left, which polls need in order to give
jobs back, and because every route, the console, the sign-in and Prometheus are `http.Handler`s. `gateway/serve` keeps those, and net/http's
router, URL parser and chunk reader. The part that is ours and could be dangerous is the parser of the head. It refuses all that is ambiguous, and
a seeded test and a fuzz target check that `http.ReadRequest` reads whatever it accepts in the same way. The gap to net/http is a third, which is
less than for gRPC. If this server ever becomes a burden, going back costs about 50 µs a shipment through REST.

**JSON** was then a quarter of a REST call. segmentio/encoding lacks `omitzero`, and json/v2 needs a build flag. So `rest/encode.go` and
`rest/decode.go` handle the usual kinds of value, with the checker of `model/variables`, and leave the rest and every error to encoding/json.
Tests compare the two on random values of every route's types.

## What each change gained

These are from one profile each, on a machine so busy that only ratios mean anything. The unit is the CPU time of applying the log, which none of
the changes touches.

| Change | Run | What was counted | Before | After |
|---|---|---|---|---|
| The gRPC server | Zeebe | All of gRPC, with the checks and the frontend | 1.23 | 0.39 |
| The HTTP server | REST | All of HTTP, likewise | 3.15 | 1.94 |
| JSON | REST | Reading, decoding and encoding bodies | 0.52 | 0.24 |

All three together, `9f9478a8` against `6628d185`, alternating on a quiet machine at 3,500 a second for 20 s. Other changes between those
commits made the engine cheaper, so the stream is the control.

| µs a shipment | Before | After | Median beyond the stream's |
|---|---|---|---|
| Stream | 535, 489, 483 | 458, 439, 460 | |
| Zeebe | 811, 775, 776 | 606, 596, 617 | 287, then 148 |
| REST | 885, 826, 822 | 684, 664, 676 | 337, then 218 |

The tail did not improve in those runs. The publications' p99 was 94 to 209 ms before and 146 to 211 after through Zeebe's protocol, and 188 to
547 before and 62 to 328 after through REST. On the busy machine such tails came with the generator's falling behind its plan.

Two of a Zeebe client's five calls are reads through REST, and they are now over half of what it costs beyond the stream.

## Whether the HTTP loop earns its keep

A library is preferred, so the loop was to go if it gained under 10% of the score through REST. `29821953` is the same build with net/http again. One node of three ran that
and the others ran ours, under one load of 3,600 shipments a second, so that a busy host slowed all alike.

| The node with net/http | Its CPU use, in cores | The two others' |
|---|---|---|
| first | 0.797 | 0.708, 0.717 |
| second | 0.791 | 0.711, 0.704 |
| third | 0.805 | 0.701, 0.718 |

net/http takes 12% more CPU time, or 73 µs a shipment. At the limit it weighs more, since the rounds' fixed cost is then spread wider. So the loop stays.

## What did not help

- **Fewer threads.** The guess was that each arriving request wakes a thread that disturbs the engine. Beside an unchanged node on the next core,
  `GOMAXPROCS=1` cost 277 µs against 296, 2 cost 284 against 290, and `SCHED_BATCH` cost 289 against 295. One thread has a worse tail on the stream.
- **An idle server predicts a node badly.** A REST call costs about 22 µs alone and 40 beside the engine. The profile is flat, and the likely cause is that a
  connection's stack, buffers and socket have left the cache by the time it is answered. That was not measured, since this machine has no counters.
  The next step would be to poll all connections from one goroutine, as one gRPC connection is, and keep no stack for a request that waits. It was not built.

## The control loop

One loop runs Raft, the mesh and the router. It took 13.5% of the CPU of two-core nodes, which would be most of a core on a busy node of six.

| Part | Share of the node's CPU |
|---|---|
| Raft, its queue of proposals, and the mesh's frames | 7.5% |
| Decoding messages | 1.7% |
| Calling back the gateways and metrics | 1.3% |
| Admitting calls to the leader's queue | 1.3% |
| The router itself, with encoding | 1.7% |

So a router for each core, which was the plan, would move only an eighth of the loop, since every call must still reach the queue of its
Raft group. It was not built. The decoding moved to the goroutines that read the connections (`mesh/decoding.go`), and is a pure function, so the
simulation stays deterministic. Calls are recycled, and two clock readings and two map look-ups are gone. Together those took receiving, routing and
answering from 9.0% to 6.8%.

The callbacks stayed, because posting them to another loop would cost over half of what they do. Decoding requests in place was not built either.
All allocation between the socket and the queue is 3% of the CPU, and a request that waits would keep its whole batch alive, uncharged.

## Where a REST call's time goes now

These are shares of one node's profile, at 4,000 shipments a second on a busy machine.

| Part | Share |
|---|---|
| The write of each reply, which on loopback includes the client's TCP | 14% |
| Reads, of which every other finds nothing and parks the goroutine | 5% |
| Parsing the head, and routing | 5% |
| Decoding the body, and rendering and encoding the reply | 6% |
| Checks, the frontend and waiting for the answer | 6% |
| The rest of the connection's goroutine | 4% |

That is 40% in all, of which half is the kernel's. No part that is ours has more than 2%. One goroutine for all connections would save the empty reads and some of the scheduler's 6%, so at most 8%, and
was again not built. Through Zeebe's protocol, the two reads over REST take 18% of a node, and all of gRPC takes 6%.

## Where that leaves the goals

These are single runs of 20 s on three nodes with 2,000 residents each, on a quiet machine. None is a score.

| Build | Nodes and protocol | Offered a second | µs a shipment | Publications' p99, ms | Starts refused |
|---|---|---|---|---|---|
| `a01372de` | one core, stream | 7,500; 9,000 | 337; 317 | 86; 501 | none; 4% |
| `a01372de` | one core, Zeebe | 6,000 | 460 | 99 | none |
| `a01372de` | one core, REST | 6,000 | 553 | 398 | 8% |
| `a01372de` | six cores, stream | 30,000; 40,000 | 359; 318 | 49; 121 | none |

The two changes to the control loop were first timed by themselves, `e710be3f` against `1893a9ab`. Three of the six runs were spoiled by stalls that hit
both clusters and their generators. In the others, one-core nodes carried 8,400 a second at 303 and 299 µs before, and 288 after. Six-core nodes refused 15 to 18% of 43,000 starts
a second with either build, with only three of their cores busy. The limit was the generator, which was 160 to 290 ms behind its plan.

They were timed again with a cheaper generator, `634ae274` against `e7846bcb`. The host happened to withhold more CPU time from all three earlier runs, so this shows what the later build
carries, and not what the changes gain.

| Nodes and protocol | Offered a second | µs before | µs after | Publications' p99 before, ms | After |
|---|---|---|---|---|---|
| one core, stream | 8,400 | 366, 314 | 308, 302 | 504, 137 | 104, 77 |
| six cores, stream | 43,000 | 427, 302 | 299, 291 | 1,036, 121 | 75, 60 |
| one core, Zeebe | 7,000 | 424 | 407 | 238 | 110 |
| one core, REST | 6,000 | 542 | 516 | 810 | 344, with 1% of starts refused |

So six-core nodes carried 2,390 a core with room to spare, which is 85% of the 2,800 at which one-core nodes reached their limit. Zeebe's protocol carries about 2,200 a core and REST
about 1,800, against a goal of 2,800. At that goal a shipment may cost about 300 µs, which the stream alone still takes on this machine.
