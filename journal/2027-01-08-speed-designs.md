# Every design for speed, and what it gained by itself

Date: 2027-01-08
Status: current.

The goal was twice the score of `5c48dae`, at 140 µs of CPU time a shipment. **It is missed;** [Performance](../docs/performance.md) has today's figures. This table lists the designs that were planned for it.
The figures come from different builds, rates and busy machines, so they cannot be added up or compared between rows. Each entry has its method. Times are for a shipment unless a row says otherwise.

| Design | Commit | Verdict | What it gained by itself | Entry |
|---|---|---|---|---|
| Job hints that are passed on | `3e92af8d` | kept | A job waits 2.7 ms instead of 58 for polls that go round three nodes, in simulated time. | [job hints](2027-01-08-job-hints.md) |
| Direct I/O for the log | `546095c6` | kept | A write and its sync take 11 to 37 µs less, of about 100. That is 383 → 380 µs. | [commit path](2027-01-08-commit-path.md#direct-io) |
| Direct I/O for all of a store's files | `9cb48cca` | lost | 18.2 → 19.7 µs on a replica. It is kept for files that are not read again, where writing them takes 40 to 50% less. | [storage](2027-01-08-cost-of-storage.md#what-lost), [carried rows](2027-01-08-carried-rows.md#each-change) |
| Aligned flushes | `38bc6b3b` | kept | 2.3 → 1.06 writes a round. A publication's median fell from 41 to 37 ms at 7,500 a second, and the CPU time did not. | [commit path](2027-01-08-commit-path.md#in-step) |
| Compression of what has ended, with MinLZ | `6bea4727`, `c08e0e22` | kept | 1.8 to 2.0 KB kept became 1.4 to 1.6. Compressing every file took checkpoints from 2,110 to 1,738 B, and building them from 9.8 to 13.8% of a node's other work. | [storage](2027-01-08-cost-of-storage.md#compression), [carried rows](2027-01-08-carried-rows.md#each-change) |
| The same with Zstandard | `90acc902` | lost | A replica keeps 0.87 KB instead of 1.10, and takes 5 to 10 µs more. | [fewer things](2027-01-08-fewer-things.md#each-change) |
| Commits that do not wait while CPU time is spare | `375acf25` | kept | A publication's median fell from 31 to 14 ms at 3,500 a second, and from 4.2 to 3.4 when idle. At that rate it costs 592 → 877 µs. | [commit path](2027-01-08-commit-path.md#the-interval) |
| A single sync before the reply | `3eb7510c` | kept | An idle start takes 2.6 ms instead of 3.6, and a publication 4.2 instead of 5.7. It costs 3% of the CPU time at 7,500 a second. | [commit path](2027-01-08-commit-path.md#one-sync) |
| A single sync a round, by deferring the receipts | `418f17ff` | kept | The log takes 2.6% of a full core instead of 4.2%, in one pair. | [one sync a round](2027-01-08-single-sync.md) |
| A ready form of active instances | `1d8e6774`, `8ca6d5ec` | lost | It costs 3% more on a node. It is kept for large instances with a job (`e5f57a6c`), where `chain` gained 2%. | [fewer things](2027-01-08-fewer-things.md#each-change), [shard](2027-01-08-cost-of-the-shard.md#what-lost) |
| One row for a message | `8ca6d5ec` | lost | It saves 0.3 to 2.6% before any merge. Compactions then copy three times as much, and each replica's store takes 10% more. Two rows instead of three were kept (`cc459981`). | [fewer things](2027-01-08-fewer-things.md#each-change) |
| Envelopes in batches | `ed6dbed2` | kept | 299 → 296, 368 → 340 and 307 → 303 µs. | [shard](2027-01-08-cost-of-the-shard.md#what-was-kept) |
| Two envelopes for a message instead of three | `1688bc53` | lost | 1.0 to 1.4% of the CPU time on three nodes. After an accepted loss, a message could reach a second instance. | [fewer things](2027-01-08-fewer-things.md#each-change) |
| Fewer allocations in the shard | `9e766268` | kept | 5% of the time in the shard and its host, and 0.3 to 2.5% of a node's. With two other changes, 146 allocations became 80 to 90. | [fewer things](2027-01-08-fewer-things.md#each-change), [memory](2027-01-08-memory-of-a-command.md) |
| Fewer allocations on a request's way | `dd5321f6` | kept | Under 1% of a node, and 3.5 KB of garbage. | [way of a request](2027-01-08-way-of-a-request.md#from-the-socket-to-the-log) |
| Fewer allocations by decoding in place | `c13a9353` | lost | 12 allocations of 178, and 0.4% of the shard's time. | [shard](2027-01-08-cost-of-the-shard.md#what-lost) |
| A lean path for unary calls | `fd0312d6`, `7d5dcb08`, `6628d185` | kept | gRPC takes 68% less time, HTTP 38% and JSON 54%. With net/http again, a node takes 12% more. | [unary calls](2027-01-08-unary-calls.md#what-each-change-gained) |
| Routing on several cores | `56aa7375` | lost | With two more routers, the control loop took 16 to 21% of a two-core node instead of 20 to 27%, but the node took 1 to 6% more. It was not run on six cores. Decoding off that loop was kept (`eec53514`). | [halls](2027-01-08-halls.md#the-stream), [unary calls](2027-01-08-unary-calls.md#the-control-loop) |
| Followers that ingest the leader's files | `e86ca17e` | lost | It saves 20 µs, or 10%, and adds 0.35 to 1.0 s to a failover. | [storage](2027-01-08-cost-of-storage.md#what-lost) |
| The tail: slow syncs, by acknowledging every durable batch early | `45b2a91d` | kept | A publication's p99 fell from 150 to 120 ms, in one pair. | [one thread](2027-01-08-one-thread.md#results) |
| The tail: slow syncs, by letting them interrupt other threads | `418f17ff` | kept | A sync's p99 fell from 12.5 to 7.5 ms. A publication's fell in seven of eight pairs, by 3 to 26%. | [one sync a round](2027-01-08-single-sync.md) |
| The tail: collections, by a smaller heap | `8a4c72c9` | lost | The p99 did not fall, and the CPU time rose by 2 to 10%. | [commit path](2027-01-08-commit-path.md#the-tail) |
| The tail: collections, by one thread that polls during a sweep | `95c25562` | kept | The p99 fell from 186 to 115 ms, in runs in turn on a busy machine. [Side by side](2027-01-08-single-sync.md) on a quiet one, it fell from 234 to 110 ms. | [one thread](2027-01-08-one-thread.md#results) |
| The tail: collections, by a larger heap | `418f17ff` | kept | There were a fifth fewer in 33 s, and over a third fewer in 80 s. By itself it did not lower the p99. | [one sync a round](2027-01-08-single-sync.md) |
| The tail: first touches of memory, by pacing them | `8134323e` | kept | Other work took 17.5 ms instead of 19.5 in the worst stretches of 50 ms, in one pair. | [whole node](2027-01-08-whole-node.md#what-was-kept) |

[The goals for speed](2027-01-08-speed-goals.md#the-distance-to-the-floor) says where the distance to the floor of 65 µs goes, and [fewer things](2027-01-08-fewer-things.md#what-was-not-built) divides the shard's part further.
