# Figures of earlier builds

The manual gave these until [one build was measured](2027-01-10-one-build.md). They are kept here as it had them.
A run had three replicas, fsync, default flags, and one pinned core and 200,000 residents for each node, unless the text says otherwise.

## Throughput

**Three nodes held 8,600 shipments a second for ten minutes, or 2,870 for each core,** at the only rate that was tried for so long. For two minutes they held 9,300, which is a score of 3,100. Beside them the development build `5c48dae`, which
replies before a request's consequences are in place, held 10,600, and the goal is twice that. Nothing expires within these runs, so the cost of deleting ended
instances, messages and request ids is not in them.

The table is for build `19c722c8`, on an AMD EPYC. Each row is one run of `millrace bench shipments --rate N` by `scripts/bench-throughput.sh`, for two minutes unless it says otherwise. *Short* stands for
`--duration 1m --residents 20000`, which is easier, and *idle* for `--duration 10s --residents 0`.

| Method | Offered a second | Limits | CPU time for each | Start, p50 and p99 | Publication, p50 and p99 |
|---|---|---|---|---|---|
| `--duration 10m` | 8,600 | kept | 257 µs | 16 and 38 ms | 23 and 62 ms |
| The defaults | 9,300 | kept | 257 µs | 19 and 44 ms | 28 and 75 ms |
| The same | 10,000 | missed | 254 µs | 24 and 63 ms | 37 and 120 ms |
| The same | 10,800 | missed | 224 µs | 20 and 56 ms | 30 and 102 ms |
| Half the score, short | 4,700 | kept | 408 µs | 9 and 17 ms | 13 and 25 ms |
| `--protocol zeebe` | 7,300 | kept | 345 µs | 19 and 51 ms | 29 and 88 ms |
| The same, short | 8,100 | kept | 320 µs | 20 and 47 ms | 30 and 83 ms |
| `--protocol rest` | 5,300 | kept | 460 µs | 17 and 43 ms | 26 and 72 ms |
| The same | 5,700 | missed | 444 µs | 20 and 66 ms | 31 and 115 ms |
| `--node-cores 6`, short | 47,500 | kept | 261 µs | 23 and 50 ms | 39 and 84 ms |
| `bench early`, short | 7,900 | kept | 290 µs | 15 and 32 ms | 17 and 46 ms |
| `bench mixed`, short | 5,400 | kept | 416 µs | 18 and 59 ms | 25 and 68 ms |
| `bench chain`, short, for 30 s | 2,900 | kept | 855 µs | 34 and 86 ms | |
| Idle | 30 | kept | | 1.8 and 4.0 ms | 2.8 and 4.3 ms |

One node of 24 cores, with one replica, completed 94,000 shipments a second for two minutes and 101,000 for 35 s, where `a46fcb10` completes 43,000. Its p99 of 135 to 987 ms missed the limit.
[The journal](../2027-01-10-lanes.md#measurements) has the method. Three nodes of eight cores stall one shared disk: [in runs of 33 s](../2027-01-10-less-for-a-shipment.md#three-nodes-of-eight-cores)
they took 49,000 and 60,000, and `a46fcb10` 37,000 and 39,000. With their data in memory they took 66,000, with a p99 of 71 ms.

Where a method has no missed rate, its limit may be higher. On an idle cluster, the ten service tasks of `bench chain` take 17 ms with the Go client's worker, and 22 ms through Zeebe's protocol.
The journal has [all these runs](2027-01-08-throughput.md#every-row-on-one-build), [the goals that they miss](../2027-01-08-speed-goals.md), and
[the time of each feature](../2027-01-08-timing-the-features.md#the-table) through each interface.

**Cluster version 4 takes 0 to 4% less CPU time for `shipments` than `a46fcb10`** when both [run at once on the same cores](../2027-01-10-less-for-a-shipment.md#three-nodes-of-one-core).
At 10,800 a second with the defaults, `8e5a0d14` had p99s of 329 and 99 ms in two runs, and `a46fcb10` beside it 308 and 129.
`a46fcb10` takes [1% more than `41c8fb7b`](2027-01-09-cost-of-the-fixes.md#the-final-rules), 6% more for `early` and 10% more for `mixed`.
The highest rates of neither have been searched for.

## A season

**With real waits and expiry, three nodes kept the limits at 900 shipments a second, or 300 for each core.** That is about a tenth of the main job's score, and the
goal is 65%. At 1,200 the p99 was 105 ms and 0.12% of the starts were refused. At 1,500 it was 157 ms, none was refused, and a shipment took 1,690 µs.
Each is one run of `millrace bench season --rate N` on `78a74333`, with 256 MiB and 1.1 million residents for each node, beside four other clusters on one EPYC. Their last checks were cut short, and the stores were still growing.
No larger node has been run. The [journal](../2027-01-10-cost-of-a-season.md) has the profile.

## Disk

A shipment writes 9.2 KB on its three replicas together, and keeps 1.08 KB on each. The goals are 7 and 1.0. Those figures are from
the nodes' counts of written bytes and the size of their stores, after the hold of ten minutes above.

Disk use levels off once the oldest data expires. One node of `bc4d7982` with `--retention 2m --dedup-window 2m` took 500 shipments a second,
whose messages live for an hour. Its stores stayed between 820 and 996 MiB from minute 66 to 95, and its log at 272 MiB. It
[refused some starts](../2027-01-08-carried-rows.md#whether-the-disk-levels-off) while its core was shared.

## Searches and statistics

**Among 2 million live and 2 million ended shipments, every kind of query took at most 66 ms at p99.** Twelve nodes of `f627deb0` answered
200 of each, one at a time and without other load, in one run of `go test ./e2e -run '^$' -bench History -benchtime 1x`.

| Query | p99 |
|---|---|
| The 100 that ended last: of a process, of all, or before some time | 8, 33 and 43 ms |
| The 100 newest that ended before some time | 66 ms |
| Ended instances by business id, port or past incident | 9, 44 and 51 ms |
| 100 that a signal reached | 20 ms |
| Statistics by element, by hour, or by 200 ports | 9, 9 and 30 ms |
| `why` | 24 ms |

Those shipments had small variables, and all ran within two minutes. A whole week by 200 ports takes each shard 20 ms of CPU time
(`go test ./internal/view -run '^$' -bench AWeek`). Statistics and the index of ends add 0.9% to a shipment's CPU time, or between 0 and 2.5% in
[six pairs of runs](../2027-01-08-statistics.md#cost).

## Permissions and tenants

**Permissions add 0.3% to the CPU time of a shipment, and tenants 0.7%.** Each is the mean of [six pairs of runs](../2027-01-08-tenants.md#what-it-costs) of
`millrace bench shipments --secure` near saturation, with the builds just before and after that feature side by side. The worst pairs had 1.6% and 1.3%.
That job uses an `admin` token in the default tenant.

## Backups

Three nodes had 2 million residents each, and took a point every minute in the Versity gateway. A second cluster without backups ran
beside them. The build was `49d04d0c`, and the command `RATE=… PERCENT=95 scripts/bench-backups.sh DIR compare`, which runs for 125 s.

| Shipments a second, with and without backups | Limits | CPU time for a shipment | p99 |
|---|---|---|---|
| 9,500 and 10,000 | kept and kept | 249 and 235 µs | 83 and 75 ms |
| 9,975 and 10,500 | kept and missed | 242 and 227 µs | 95 and 106 ms |

**Backups add about 6% to a shipment's CPU time. That they cost at most 5% of the score, which is the goal, has not been shown.** Only the second pair supports it. In
[four more](../2027-01-08-continuous-backup.md#the-stalls) on the same growing data, both clusters missed the limits at lower rates. The last two probably filled the disk.

In one `load` and `restore` of a single cluster at `be25f98e`, the first point took 80 s and 4.2 GB, and two idle points 18 KB. A shipment adds about 1.1 KB. When all nodes
were killed under load, **three new ones were ready 34 s after their start**, on 4.4 GB of files. The next five seconds of shipments had a p99 of 2.9 s.

`scripts/bench-standby.sh` kills a primary of one core at 2,000 shipments a second, with a point every 3 s, and promotes [its standby](../../docs/backup.md#a-standby).
These are single runs on a shared machine. Every resident was checked afterwards, and no answer was wrong.

| Residents | The standby's data | Writes lost | From the kill to serving | A restore instead |
|---|---|---|---|---|
| 100,000 | 0.25 GB | 4.3 s | 0.7 s | 3.5 s |
| 1,000,000 | 0.96 GB | 3.8 s | 0.8 s | 20 s |

## Faults and overload

**At 70% of the score, a fault should keep the p99 within 150 ms and get under 0.1% of the starts refused. A kill and a rolling restart do, and the others not always.** These are three runs of
`millrace bench faults --rate 6000 --residents 20000` on a development build, with [three clusters on one disk](../2027-01-10-six-faults.md).

| | A kill | A pause | A wipe | A rolling restart | An added node | Most of a drain |
|---|---|---|---|---|---|---|
| p99, ms | 77 to 122 | 148 to 270 | 88 to 280 | 120 to 137 | 131 to 176 | 182 to 342 |
| Most refused | 0.004% | 0.015% | 0.003% | none | none | 2.3% |

| Case | Result | Build and method |
|---|---|---|
| 6% of the shards are down | Callers who start instances kept their whole rate, and readers of the change feed 80 to 88%. The goal is 90%, and [a later change](../2027-01-08-shards-that-are-down.md#why-the-readers-lost-more-than-their-share) is not in these figures. | The same builds, six runs: eight callers and four readers on 48 unpinned nodes, of which two were killed |
| 400 machines are offered 1.8 million starts a second for 40 s | They accepted 1.19 million, and timers stayed within 2.4 s. They refused 692 of 122 million job results and publications. Refusals ended 6 s afterwards, and latency was as before within 10 s. | The run of `77514959` [on 400](2027-01-10-the-400-again.md) |
| Three nodes are offered three times their score | Only starts and repeats were refused, and timers stayed within 0.6 s. All kinds of request were within their limits again 1 to 2 s afterwards, or 1 to 3.4 s with `mixed`. | The same builds, six runs each of `overload --rate 29400` and `overload-mixed --rate 18200`, with `--duration 15s --residents 1000`. The latter's check of journals was cut short. |

## Features

Each command follows `millrace bench`.

| Case | Result | Build and method |
|---|---|---|
| Ten million residents on three nodes with 4 GiB each | The nodes kept 76% of their usual rate in 15 s probes. A resident took 1,127 bytes on each replica, and a restart took 1.9 s. | `510def9`: `shipments --residents 3333334` |
| A search or a count among 2 million instances | The p99 was 57 ms. | `730c677`: `views --nodes 12 --residents 166667 --rate 6000` |
| A search by an indexed variable among 2 million | The p99 was 23 ms, with the data in memory. | `4b41012`: `by-variable --nodes 12 --unpinned --residents 83334 --rate 200` |
| A batch operation while a node is killed | Resolving 500,000 incidents took 7 to 8 s, and migrating a million instances 16 to 22 s. Other requests took 116 to 260 ms at p99. | The same, with `batch-resolve` and `batch-migrate` |
| One connector core consumes Kafka | It started 21,800 to 35,300 instances a second, or 20,400 to 23,600 when one key had every 900th record. A record took 23 to 29 µs of its CPU time, and it used at most 280 MiB. | `c5d4ffc`: `make bench-kafka`, three runs of a million records of 220 bytes, on a busy machine, with the broker and three nodes on two other cores |
| TLS and tokens | They cost under 2% of the CPU time on the gRPC stream, and [about 5%](../security.md#what-tls-costs) over REST. | `730c677`: `shipments --rate 3000 --duration 30s --residents 10000 --secure` |
| Stalled search indexes, or a dead exporter | The p99 of writes changed by at most 5.3%. | The same load under `scripts/bench-while.sh` |
