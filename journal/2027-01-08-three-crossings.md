# Three crossings of the mesh instead of four

Date: 2027-01-08
Status: continued in [the tail at scale](2027-01-08-the-tail-at-scale.md). It continues [flat to 400](2027-01-08-flat-to-400.md). The [reports](runs/results/README.md) are `crossings-*`.

## The problem

A publication or a job's result waits for a second shard, and so crossed the mesh four times. On 400 machines its p99 was over the limit at any rate.

**A crossing itself cannot be much quicker.** If each node sends P packets a second and a link takes L, the nodes that a frame can have reached grow like e^(λt), where λ = P·e^(−λL).
With 1,500 packets and 2 ms, reaching 12, 48 and 400 nodes takes about 4.7, 7.4 and 11.4 ms. We had measured 5.5 and 8.5 ms for the first two. So no other graph helps much while all nodes send alike,
and only more packets or fewer crossings are left.

## The questions for separate machines

Loopback has neither the delay of a link nor the cost of its packets, so one machine cannot answer these.

1. What does a reply from the second shard gain on 48 machines, and would it gain anything on 12, which do not relay?
2. Do machines with time to spare gain from more packets?
3. What share of the score of 12 do 48 keep with the best of these designs?
4. Do 400 then keep the limit at any rate, and does their night still keep its 5 s? The earlier nights ran before the changes to the store and the shard.

## The shortcut

If a reply waits for nothing but one envelope, the first leader sends the response along with that, and the second passes it to the caller's node (`shardhost/shortcuts.go`). The ordinary reply still follows, and no row has changed.

Two earlier forms were wrong on paper. A late copy of a wait's update can find nothing owed because the wait has taken its message meanwhile, and would then answer before that run had settled.
Sending the response only with the first copy does not help, since a new leader's copy can overtake that. Nor does remembering the offers that were lately made, since an offer can be old and still on its way.
The mailbox's leader now remembers for 2 s which instances have *answered* one, and a caller takes a shortcut only for 0.5 s. That assumes that the caller's monotonic clock does not stand still for seconds at just that moment. One number in the shard's rows [has since replaced](2027-01-08-fewer-things.md) that memory.

## The designs

Clusters of 12 and 48 two-core machines changed their design every 30 s (`bbf0579e`), with a run of 13 s and no residents each time. The table has a publication's median and the worst p99 in ms, for each turn at 800 shipments a second a node. The last three rows include the shortcut.

| | Median on 48 | p99 | µs | Packets a second | Median on 12 | p99 | µs |
|---|---|---|---|---|---|---|---|
| Four crossings | 66, 61, 67 | 144, 131, 207 | 979 | 1,560 | 53, 47, 46 | 102, 76, 81 | 907 |
| **The shortcut** | **60, 51, 51** | 170, 100, 100 | 999 | 1,540 | **41, 48, 40** | 76, 86, 72 | 917 |
| A budget of 40 ms instead of 56 | 61, 50, 53 | 179, 164, 138 | 1,098 | 2,040 | 43, 37, 44 | 126, 90, 125 | 1,013 |
| Relays flush twice as often | 58, 52, 49 | 174, 151, 117 | 1,044 | 2,230 | | | |
| Frames to the cell do not wait for Raft's | 60, 51, 54 | 169, 100, 149 | 1,020 | 2,010 | | | |

At 1,300 a second, the median on 48 fell from 67 and 71 ms to 56 and 60, and on 12 from 49 and 52 to 42 and 44. More packets gained nothing on 48, since the network of these machines runs on their own cores.
We had meant the shortcut only for nodes that relay, which would have flattered the flatness. It gains on 12 too, so every cluster of more than five nodes takes it. It has not been measured on three.

## The scores

`a2e60707` ran on 60 other machines, with 200,000 residents each and holds of two minutes. Both searches ran at once, and 350 more machines were starting during their holds.
**Twelve scored 813, where they had scored 299. But 48 scored 257, as they had before,** so the flatness fell from 85% to 32%. The earlier figure was high only because twelve were then near the limit at any rate too.

The p99 of 48 was 88 to 120 ms from 515 to 780 shipments a second a node, and 112 and 163 ms at 900. It hardly follows the rate. Over five seconds at about 570, twelve of the 48 lost a tenth or more of their time to their hosts.
The worst two lost 35 and 44%, had 5 to 7% of it idle, **and still led their two shards each.** The worst of the twelve lost 16%. Leads did move elsewhere, so the next step is to find out why the measure of delay kept those.
Moving replicas between cells by speed is still not built.

On 400 machines, a publication's median at 500 a second a node fell from 71 to 62 ms, and the p99 from 142 to 121 ms. At 1,000 the p99 fell from 222 to 172 ms. These were other machines, and the build has other gains too.
One night kept every limit, with timers 4.7 s late, against 4.5 and 3.8 s before. Nothing here was aimed at its goal of 2.5 s. A node was lost by SIGSTOP, and `verify` did not run beside it.

## One machine

These are one-core nodes with 3,000 residents each, at `33a9cd8b`, in which only the 24 took shortcuts. Two clusters of 12 ran at once. The figures are shipments a second for each core, with the worst p99 in ms.
Both searches were cut off for lack of time, so they give no score.

| Probes of 15 or 20 s | Within the limits | Beyond them |
|---|---|---|
| `shipments` on 12 | 2,000 (99), 2,300 (100) | 2,470 (308), 2,645 (153) |
| `shipments` on 24 | 1,868 (68), 1,932 (98), 2,008 (90), 2,078 (87) | 2,078 (104), 2,148 (116) |
| `early` on 12 | 2,052 (89), 2,219 (99) | 2,000 (386, on a fresh machine), 2,386 (118), 2,553 (133) |
| `early` on 24 | none was reached | 2,148 (164), 1,868 (132, cut off) |
