# Quotas of tenants

## The problem

One tenant wrote 282 MB to a node in 8 s, and nothing could stop it or show who it was. Its searches raised another tenant's median
start from 5 to 8 ms, and from 13 to 75 ms on saturated cores.

## Where quotas meet the other features

This was written before the code.

| With | Starts a second | Stored bytes | Search time |
|---|---|---|---|
| a suspension | A start of a suspended version counts, though it is refused later. | A suspended instance counts. | Nothing changes. |
| a migration | It is no start. | The instance stays in its tenant, and so do its bytes. | Nothing changes. |
| a split | Each successor has the share of its slots, and a full bucket. | The index divides with the instances. Until it has been pruned, a successor refuses nothing. | As for starts. |
| a failover | The new leader has a bucket of its own, which may be full. | Every replica has the index, so the new leader knows at once. | As for starts. |
| a restore | Quotas are in the catalog, and come back with it. | They are counted again with the index. | As for starts. |
| a batch operation | It starts nothing. | An erasure gives the bytes back. | Its scan is neither counted nor refused. |
| a running instance | Its calls, signals and messages, and timer start events, are neither counted nor refused. | It may go on growing, and its children count. | It does not search. |
| a repeated start | It counts. If it is refused, the node looks for its first answer, as under overload. | The same. | |
| a message that can start a process | It counts. If it is refused but would only reach a waiting instance, it is let through, as under overload. | The same. | |
| a token of several tenants | A start has one tenant. | | A search counts for each of them. One that reaches all tenants counts for none. |
| priorities and job limits | Nothing changes. | Jobs that a limit holds back keep their instances stored. | Nothing changes. |

## Design

A quota is a field of its tenant in the catalog, so it needs no new request, change or rule for restores. Each leader enforces the share of
its slots. The one hook is `Reserve`, which already had the last word on a start. A refusal then travels as one for overload does, which
is why repeats and messages for waiting instances needed no code.

A shard's share of a small quota is a fraction of a start a second, and starts reach shards at random. So each bucket has room for ten
more. With that, half of a quota of 20 met no refusal in the simulation, on three and on five nodes.

| Option for stored bytes | Verdict |
|---|---|
| A counter for each tenant in the shard's rows | Rejected unbuilt. Every step would write it, and a split could not divide it. |
| A leader's scan of all instances | Rejected unbuilt. It takes minutes with millions, and a new leader would know nothing. |
| A random sample | Rejected unbuilt. It misses the few huge instances that a quota is for. |
| A term of the index for the size class of each journal over 2 KiB | Built. The index's counters already follow splits, failovers, erasures and rebuilds, and small instances have no new term. |

A journal's size is known from its row until it has a snapshot. One more row, written with each snapshot, has the size of the chunks before that.
The index is not rebuilt at the upgrade, so an idle instance of an earlier release counts for 2 KiB.

A search that is admitted runs to its end, and leaves its tenant in debt. Ending it early would have given a short page, whose continuation is
refused in turn. The time is the cost that the fair queues count, and not that of a clock.

## On real nodes

`TestANoisyTenantIsHeldToItsQuota` floods three nodes, which shared four cores on a saturated machine. Another tenant got all its 300 starts.

| Quota | Flood | Result |
|---|---|---|
| 200 starts a second | 16 callers for 5 s | 1,215 taken, which is six seconds' worth with the burst, and 4,848 refused |
| 20 MB, and the same rate | starts of 30 kB for 8 s | 661 taken, which is 19.8 MB |
| 20 ms of searching a second | 4 callers scan all variables for 8 s | 3 taken and 2,481 refused, with 0.73 s of the shards' time |

On `a46fcb10` the same test fails: 1,461 starts and 45 MB were taken, and nothing was refused.

## What is left

- Documents, buffered messages and deployed files do not count as stored bytes, and a running instance can grow past the quota.
- Without a rate as well, all the starts of half a second can come on top of a quota of bytes.
- The change feed and reads of one instance are not charged as search time.
- Once a cluster has a second tenant or a quota, each start of any tenant has its header read once more and a counter raised. That was not measured.
- The console shows a quota, but neither sets one nor shows its use.
