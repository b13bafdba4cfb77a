# The whole node: garbage, rounds and the tail

Date: 2027-01-08
Status: current. It continues [the shard's cost](2027-01-08-cost-of-the-shard.md), [the stores'](2027-01-08-cost-of-storage.md) and [the commit path](2027-01-08-commit-path.md).

## The problem

The goals were twice the score of `5c48dae`, a worst p99 of 30 ms at half of that, and twice the rates of `55b86ba7` for `chain` and `mixed`.
**The first two are missed by far, and `chain` reached 1.6 times.** A shipment became about 4% cheaper. This entry says what was tried, and where the rest goes.

## Method

Three one-core nodes ran on an EPYC virtual machine whose 32 cores had a load of 30 to 90, and shared one disk. One build cost between 270 and 400 µs there at one rate, from
minute to minute. So most figures are shares of a `perf` profile of all three nodes, without the kernel's clearing of fresh pages. Runs lasted 8 to 30 s, and none is a score.
Differences in p99 of less than a third are noise. A cheaper build also shortens its batch interval, so at middle rates it gains latency more than CPU time.

## What was kept

The first three were built together, and are told apart by the functions that they touch. The figures are from two alternating pairs at 9,000 shipments a second, and from one pair for `chain`.
That build also had the fetching ahead that lost. Its first run of `chain` refused 40% of the starts while the machine's load rose to 71, and later runs at a higher rate refused none.

| Change | What it gains by itself |
|---|---|
| **The heap profile samples every 8 MiB,** instead of every 512 KiB (`759e2c50`) | 1.1% → 0.1% of the CPU, and 1.6% → 0.2% in `chain`. |
| **Commands, log entries and a mailbox's first consumer reuse their memory** (`a23ffbbb`) | 55 → 52 KB and 334 → 329 allocations a shipment. Allocating fell by 0.4% of the CPU. |
| **A job's variables are copied once,** and an instance that stays in memory indexes them for its second job (`2eca77d6`) | In `chain`, describing jobs fell from 10.7% to 6.4 and 7.4%. |
| **Write sets may have 512 bytes a write,** instead of 160 (`e7061abb`) | The followers had run every command of `chain` themselves. Applying fell from 27.9% to 15.8%, and TCP rose from 7.8% to 10.2%. Each follower is also sent the payload a second time. |
| **The heap grows only as fast as it is touched,** and touching gets 6% of the time instead of 20% (`8134323e`) | While the heap grew, other work than requests took 17.5 ms instead of 19.5 in the worst 3% of all 50 ms. Marking rose from 0.5% to 0.9%. One pair. |
| The rows in memory are hashed for a comparison in steps 10 ms apart, instead of 2 (`ea4ca176`) | Three replicas at once had taken a third of a core for a second. In a later profile no such burst was among the worst, but it had fewer comparisons too. |
| The size of one document is its length (`6c887902`) | The scans that it avoids were at most 1.7% of `mixed`. It was not measured afterwards. |
| A scan of the outbox does not decode what is in flight (`7d4fa971`) | Those scans were 2.5% of an overloaded node, mostly decoding. It was not measured afterwards. |

In one search of each build, with trials of 6 s, `chain` then kept the limits at 3,214 a second and 776 µs, and `55b86ba7` at 1,984 and 1,258 µs.
A fifth of what is left moves the jobs' 110 KB to the worker, in five copies. Recycling each job's document would save perhaps 5%, but only where the job and a worker on the stream
are on one node. Everybody else would pay for the larger buffers, so it was not built.

## What lost

The switches for all but the first are in `961bc772`. Unless a row says otherwise, these ran in turn at 6,000 a second, twice each. The unchanged build cost 391 to 418 µs there,
and a publication took 14 to 20 ms at the median and 36 to 60 ms at p99.

| Design | Result |
|---|---|
| **Fetching the rows of the next eight commands and of due timers ahead** (`33169f91`) | Reads fell from 5.5% to 4.8% of the CPU, and the hints cost 0.55%. Most misses are in rows that only the running step can name. Fetching the router's next requests gained nothing either. |
| **Huge pages for the program's text** | 474 µs beside 478, at the same time on the same cores. |
| **A heap headroom of 64 MB, with a block cache of 8 MB** | We had guessed that the cache's blocks were most of the marking, since they are half of the objects. Marking still took 9 ms, now four times as often: 2.5% of the CPU instead of 0.5%. The worst 3% of all 50 ms fell only from 23 ms to 20. One pair at 8,000 a second. |
| **Threads that pre-empt each other,** with time slices of 0.1 ms | 420 and 423 µs; p99 50 and 43 ms. |
| Time slices of 0.5 ms alone | 357 and 412 µs; p99 92 and 58 ms. |
| `GOMAXPROCS=2` | 398 and 391 µs; p99 46 and 48 ms. |
| **Receipts for three rounds at once** | 397 and 388 µs beside 418 and 404, and a median of 16 and 15 ms beside 20 and 16. But while a replica is slow or down, every commit would wait two intervals longer, and so would votes. It needs a way for the leader to ask for them, and would gain less at the longest interval. |
| **Go's monitor thread waking every 2 ms** | 400 and 377 µs. It would also be four times slower to free a thread that waits for the disk, which a cold storm depends on. |
| A longest interval of 7 ms | The machine was overloaded during all these runs, so this is still open. |

## The tail

At 6,000 a second, each slow publication was matched with what all three nodes did meanwhile.

| Overlapped | The slowest 1%, over 42 ms | The next 2% | Any 35 ms |
|---|---|---|---|
| a collection | 67% | 39% | 7% |
| a checkpoint | 45% | 29% | 27% |
| a sync of over 6 ms, with its wait for the core | 100% | 99% | 52% |

A collection takes 8 to 11 ms to mark and 10 to 20 ms to sweep, every two seconds or so on each node, and a publication needs all three. The 7 MB that it marks are spread over
hundreds of owners. Less garbage makes collections rarer, but they would have to be seven times rarer to leave the p99. Go has no way to slow its sweeper, and an unprivileged process cannot
lower a thread's priority and raise it again. Collecting on all nodes at once would by calculation still touch 3% of the requests, and was not built.

Even without collections the p99 would be about 35 ms, because the median is about three and a half intervals. The interval cannot shrink, because a round is dear. At 4,000 a second each
round took a node 37 switches of thread, 7 frames, 6 other writes and 3 syncs. The receipts were 5.6% of the CPU, and Go's scheduler and monitor 8%.

At 10,000 a second all of the slowest 1% overlapped a checkpoint, and 86% a collection too. Checkpoints averaged 7% of the core, but took up to 39% for a tenth of a second.
Whether they delayed the requests or only filled the time in which those waited for the disk was not established. That is the next thing to look at, since the publications' p99 sets the score.

## Where the rest goes

This is one profile at 10,000 a second, with 60,000 residents a node and no compaction. The nodes were 82% busy. The floors are estimates, from the interpreter's benchmark and [the stores' floor](2027-01-08-cost-of-storage.md).

| µs a shipment | Now | Floor | What the difference is |
|---|---|---|---|
| Gateway, frontend and router, for five requests and a job | 43 | 10 | Each request is decoded twice and encoded twice, and its callbacks have left the cache when its reply comes. This includes the experiment's log of slow requests. |
| The shard and its host | 37 | 0 | The floor counts no protocol. Most is the message's three envelopes and two holds. |
| The interpreter | 24 | 8 | The benchmark's memory is all in the cache. |
| The leader's rows, write sets, checkpoints, views and reads | 74 | 35 | Misses of the cache, and compression. |
| Allocating and collecting | 27 | 0 | 52 KB in 330 allocations. No caller has a tenth of that time. |
| Raft, the log, the mesh and TCP | 38 | 12 | 85 rounds a second, whatever they carry. |
| Go's scheduler, switches of thread, and all else | 17 | 0 | The same rounds. |
| First touches of memory | 10 | 0 | A heap that was still growing, and the page cache. |
| **Total** | **271** | **65** | |

No function outside the allocator, `memmove` and the store's hash table has much over 1% of its own. A round's data is several times the core's own cache of 1 MB, so nearly
every object is missed once in each phase of its request. Halving the cost would take a loop for each core that owns its sockets and carries a request through without allocating. That is a rewrite.
