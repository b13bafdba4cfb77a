# Followers write their leader's rows

Date: 2027-01-01
Status: current, and extended by [scrubbing and comparing](2027-01-01-scrubbing-and-comparing.md). Write sets were [compressed](2027-01-01-stalls-on-one-core.md) until they were [made cheaper](2027-01-08-cost-of-storage.md), and now [refer to their entries](2027-01-10-smaller-write-sets.md).

## Problem

Running commands was half of a node's CPU on the main job, and two thirds of that repeated on followers what their leaders had done.

All runs here had three nodes of one core each, lasted 8 to 40 s, and had 10,000 residents a node or fewer. They shared a Xeon whose load was
about 30 on 32 cores. Other parts of the engine got faster in the same hour, so only figures in one row can be compared.

## A witness: only its best case was measured

One follower could keep just the log and take the leader's checkpoint files. A build whose third replica simply skipped its
commands shows what that would gain if the files came for nothing: 320 µs a shipment against 367 beside it, at 6,000 a second, or **13%**.
The files would have to come out of that. The replica would also be up to 15 s behind, which readiness, elections, moves, backups and its view would all have
to know about. It was not built.

## Patches: kept

The leader records its writes, and sends the net result every 100 ms or 256 KiB (`be41a59`). A row that was in memory is sent from its first changed byte, so
a journal goes once and then step by step. A follower keeps its committed entries waiting, and writes a patch in place of exactly those that it covers.

It is only an optimisation. A follower runs its entries if no patch has come for 700 ms, which is before any election, if one is missing, and at
any entry that holds no commands. So a backup's cut, a seal, a change of behaviour and a new leader all find it as they did before. Apprentices and hollow
replicas take no patches. Each replica still has its own checkpoints and its own index, for which the leader adds what its view heard of each step.

The same build was run with and without them, in turn:

| shipments a second | CPU µs with | without | worst p99 with, ms | without | starts refused with | without |
|---|---|---|---|---|---|---|
| 8,500 | 248 | 280 | 53 | 116 | 0 | 291 |
| 8,500 | 269 | 314 | 86 | 271 | 0 | 1,385 |
| 9,500 | 236 | 310 | 58 | 259 | 0 | 9,133 |
| 11,000 | 249 | 305 | 253 | 267 | 4,656 | 33,268 |
| 9,000, at `be41a59` | 192 | 258 | 89 | 141 | 0 | 0 |

That is 11 to 26% near the limit, with the same memory. A node that has room spends some of the gain on a shorter beat: at 4,500 a second
an earlier form gained 6%, and at 6,000 and 7,000 between 9 and 14%.

| other work | with | without |
|---|---|---|
| `cold`, µs a step | 504 | 570 |
| `tasks`, µs a shipment | 673 | 711 |
| `large`, µs a shipment | 1,100 | 1,095 |
| 250,000 timers, the latest in ms, twice | 1,895, 1,823 | 1,707, 2,078 |
| a node killed at 7,200 a second: the latest timer, ms | 1,142 | 1,236 |
| the longest request, ms | 1,261 | 1,345 |
| ready again after 20 s away, s | 14.4 | 11.8 |

No patch is sent if its writes average over 160 bytes, as with large variables, or in a burst, when the leader's own time is what is short.

## What it costs

- **Bytes between nodes: 9.0 KB a shipment instead of 3.8.** Half of a patch is the instance's row. These runs were on loopback. The gain is
  32 to 74 µs, so it is gone on a network where a byte costs 6 to 14 ns more. `Sizes.PatchEvery` at zero turns patches off.
- **Equal digests say less.** They no longer show that each replica would get the same rows from the log, and a leader whose rows have gone wrong passes
  that on. So half of the simulation's seeds run without patches.
- A new leader's block cache has seen few of the shard's reads. That was not measured on a large shard.

## What mattered

- **Writing a patch is waiting for memory.** Loading the slots and cells of 32 rows together, before writing any, took it from 13.8% of a node to 9.4%.
- The recorder's first form, with Go's map and a comparison byte by byte, took 3.4% of a node. A fixed table and eight bytes at a time take 2.4%.
- **At first overload lost the whole gain.** Offered 18,000 a second, the cluster finished 13,797 with patches and 14,296 without. Counting showed that about a fifth
  were withheld because the slower follower had not yet acknowledged the entries before them. With a little slack it finished 16,038, at 177 µs instead of 214.
  A third more were withheld because overload passed for a burst, and that is not mended.
