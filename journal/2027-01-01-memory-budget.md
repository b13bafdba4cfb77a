# A memory budget for a node

Date: 2027-01-01
Status: current

## The problem

A node's sizes were constants for 2 GiB, whatever its machine had. Its limits for clients were per message, stream and connection, and so they
multiplied. Eight gzipped messages of 16 KB killed a node, since each decoded to eight million structs. Every deployed file stayed in memory for
ever, and so did every model that a shard had parsed.

## What we chose

**The budget** is half of the machine or control group, and at most 2 GiB unless `--memory` says more. The cap keeps nodes that were started by hand
on a large machine from each taking half of it, and larger caches have not been measured to help. Local clusters divide the half among their nodes.
Every share is proportional to the budget, so on 4 GiB the sizes are the earlier ones.

**Clients** share one pool, with an account for each gRPC connection or HTTP request. Requests are refused at half of the pool. When it is full, the
connection that holds the most is closed. Large messages take turns to be decompressed and decoded, and their values are counted first.

**Deployed files** stay in the catalog's files on disk, and maps hold their digests. Nodes and shards cache what was used last, and drop what is deleted.

These options were only weighed on paper:

| option | why not |
|---|---|
| a smaller limit on messages | Deployments need 4 MiB, and 2,048 calls times 10,000 connections is too much at any size. |
| an interceptor that admits calls | gRPC has buffered, decompressed and decoded the message by then. |
| to stop reading when the pool is full | Half-read messages hold the memory, and only reading more would free it. |
| to refuse by the heap's size | It cannot tell who is at fault, and lags behind the collector. |

## Figures

| test | before | after |
|---|---|---|
| the gzipped messages, on three nodes | all nodes die | at most 163 MB a node |
| 200 MiB of unfinished gRPC messages on one connection, with a budget of 256 MiB | all are held | that connection is closed, and another goes on |
| 40 deployed files of 3 MiB, each read once | the live heap grows by 156 MiB | by less than 60 MiB, with a budget of 256 MiB |

One node, overloaded for 20 s by `bench large` at 4,000 starts a second, peaked at 485 MiB with a budget of 512 MiB, and at 1,160 MiB with 2 GiB.
The cost of the accounting is not known: on a busy machine, two runs of `bench shipments` took 171 and 256 µs a shipment without it, and 210 and 223 µs with it.

The factors by which a parsed model is taken to exceed its file, 3 for BPMN and 8 for DMN, are guesses. A shard whose running models exceed its
share parses them again and again, and that work is not metered.

## What failed

Shards first looked for deleted models every ten seconds. That timer changed the order of events in the simulation, and two of its tests then failed.
Both fail in the same ways without this work, each for 2 of the seeds 100 to 159, and **this work mends neither:**

- `TestAReplicaWithARowThatNobodyReadsIsOutvoted/leader` (seeds 104 and 140 at the time) reports a job that is leased twice. In the run that we read, the
  outvoted leader was rebuilt and elected again within 0.1 s. It lost its leases, as the contract allows, but the checker saw no change of leader.
  A replica has since been made to keep its leases while it is reopened, which may have ended this.
- `TestAFollowerDoesNotExtendARowThatDiffersFromItsLeaders` (seeds 102 and 158) finds that the follower is never outvoted. We did not find the cause.

The catalog now tells the shards of a deletion, so an idle shard has no timer to wake for.
