# The goals for speed: which are missed, and why

Date: 2027-01-08
Status: current. It sums up [the designs for speed](2027-01-08-speed-designs.md), from [the runs of `19c722c8`](runs/2027-01-08-throughput.md#every-row-on-one-build).

## The goals

| Goal | Result | Why |
|---|---|---|
| Twice the score of `5c48dae` | **Missed:** 3,100 against 3,530 | A shipment takes 224 to 257 µs instead of 140, as divided below. Job results and publications wait for two commits, and their p99 ends the score while a fifth of the core is idle. |
| 2,800 through Zeebe's protocol | **Not reached:** 2,430, and 2,700 in a short run | The gateway takes 93 µs against 18 on the stream. An [earlier profile](2027-01-08-unary-calls.md#where-a-rest-calls-time-goes-now) put three quarters of that in the two reads, which use REST. No higher rate was tried, but `eb20d62` missed 2,570. |
| 2,800 through REST | **Missed:** 1,770 | Each request has its own read and write in the kernel, which are [over two fifths](2027-01-08-halls.md#halls) of HTTP's time. The goal is 90% of the stream's score, so it needs a cheaper engine too. |
| A p99 of 30 ms at half the score | Met in a short run: 25 ms | |
| An idle start in 1.5 ms | **Missed:** 1.8 ms | The generator's own delay is 0.1 ms. The rest is one sync, up to three round trips, and the wake-ups between loops, which were not timed apart. Half of a nearly idle node's CPU time is in system calls. |
| An idle publication in 3 ms | Met narrowly: 2.8 ms | Two runs on another machine gave 2.9 and 3.1. |
| Ten tasks in 25 ms | Met: 17 and 22 ms | |
| 85% for each core of six | Uncertain: 85% | This compares a short run with a full one whose score came out low. Against the 10,100 of `eb20d62` it would be 78%. The run at a higher rate was void. |
| 80% for `early` | Met in a short run: 84% | On the other machine it kept 9,300 a second, so this is not its limit. |
| Twice `55b86ba7` for `mixed` | Met in short runs on two machines: 2.3 times | |
| The same for `chain` | **Missed:** 1.6 times, or 1.7 on one machine | An instance takes 777 µs against 1,344, and [no part of that is large](2027-01-08-fewer-things.md#what-was-not-built). The goal's rate was not tried, but `b052afc` missed it. |
| 7 KB written, and 1.0 kept | **Missed:** 9.2 and 1.08 KB | Each replica writes the random variables to its log and its tables, and some again when it carries or merges rows. Zstandard could meet both, [for over 40 µs](2027-01-08-carried-rows.md#what-is-left). |

## The distance to the floor

This is one node's profile for a minute, late in the hold at 8,600 a second. `scripts/profile-parts.sh` divided it, and the shares are scaled to the hold's cost.
[The whole node](2027-01-08-whole-node.md#where-the-rest-goes) explains the estimated floors. Its profile was divided in another way, so the two cannot be compared by row.

| µs a shipment | Now | Floor | What the difference is |
|---|---|---|---|
| Stores and views | 67 | 35 | Misses of the cache, compression and merges. |
| Raft, the log, the mesh and TCP | 52 | 12 | Rounds, whatever they carry. A node with time to spare makes more of them. |
| The shard and its host | 47 | 0 | Envelopes, holds and their rows. The floor counts no protocol. |
| Gateway, frontend and router | 31 | 10 | Each request is decoded twice and encoded twice. |
| The interpreter | 30 | 8 | Replays, and memory that is not in the cache. |
| Allocating and collecting | 21 | 0 | |
| Go's scheduler, and all else | 9 | 0 | |
| **Total** | **257** | **65** | |

The goal needs 117 µs less. Bringing any two parts down to their floors would not give that.

## Six-core nodes

At 54,000 a second, a node used 4.8 cores while it was profiled. The apply loops had 62% of that. The control loop itself used 0.6 of a core, and the log was being synced for a third of the time. So nothing was full.
We guessed that the control loop and the sockets wait for a thread while the apply loops have all six, or that the batch interval is too long. Each row is one run of 25 s on `11ca5104`.

| Setting | µs a shipment | Publication, p50 and p99 in ms |
|---|---|---|
| The defaults | 263 | 60, 142 |
| Nine threads instead of six | 258 | 49, 87 |
| A batch interval of at most 4 ms | 276 | 45, 144 |

**Neither was kept.** More threads look good here, but `b052afc` had 51 and 102 ms at 55,000 with six. And a single two-core node on a busy machine had a p99 of 76, 94 and 154 ms with two threads, against 133, 108 and 108 with four.
It deserves alternating runs on a quiet machine. These runs say nothing about nodes of 16 cores, where the one control loop would by this profile be full at about 30,000 shipments a second for each node.
