# Permissions that fit the job

Date: 2027-01-08
Status: current

**The problem.** There were three roles, each for the whole cluster. In a trial of the product, a clerk's token completed somebody
else's task and then cancelled every instance, and the token of Prometheus read variables. Most requests name only a key, so
the node that checks the token does not know which process, job type or assignee it is about.

## Where a key is judged

| option | cost | why not |
|---|---|---|
| The node reads the key's owner first | one more round trip for each job result | The task may change hands between the read and the write. |
| The key carries a hash of its process or job type | none | Keys have no spare bits, old keys have none, and a migration or an assignment changes the answer. |
| The node remembers the jobs that it has handed out | memory for each lease | A result may come through any node. |
| Shards store the permissions | a rollout to every shard for each change | A token could not be revoked while a shard is down, and OIDC claims cannot be stored ahead. |
| **The request carries its scope** | its bytes in the log, and one look at a loaded instance | |

Only the last was built. A scope has just the grants that bear on its request, so a job result carries job types and nothing else. The shard judges it
when the command arrives. A clerk's request is judged again in its turn, because a claim may be ahead of it in the queue. Other requests
are not: a suspended instance has acknowledged what it has queued, and must take it. A caller with a role for the
whole cluster has no scope, and its commands are the same bytes as before.

A definition's key is judged at the node, which remembers its id for good.

## Searches

Trimming a page would give short pages and false totals, so the scope is one more condition. Writing it with the ordinary operators
was tried on paper and dropped. A filter is judged in two passes, by the instance and then by the item, and a pass lets through
what it does not know. "A process that I may read, or my own task" is unknown in both, and would have let every task through. So the condition has the
scope itself, and one function decides for the shard and for the view. The index has a term for each definition, so it still counts exactly.

A batch operation keeps that condition in its plan. That bounds what it changes, and also says who may see it.

## Request ids

A repeat is answered from a receipt, when its job may be long gone, so there is nothing left to judge. And the repeat of an awaited start
is told the instance's variables. Giving each caller ids of its own was rejected: a program that is moved from `write` to `start:P` between two attempts would start
its instance twice. Instead the caller's name is part of the request's fingerprint, so the worst case is a refusal. Messages and signals are left
out, because two producers of one message id are meant to meet, and both may read its status anyway.

## What is hidden

The shard answers "not found" in the same words for a hidden key and a missing one, and not even the node is told which it was. So no path can leak
the difference, at the price that the audit log does not know it either. Answers may still differ in their timing.

Two reads had to be let through. Stock clients ask for the topology as they connect, so every role gets that, without the queues. And a job
stream reads some of its instances to see whether its worker keeps up. Under the worker's own roles it would have taken each refusal for
a finished job, and leased the whole backlog.

## What it costs

`millrace bench shipments --secure --nodes 3 --rate 5000 --duration 25s --residents 20000`, on a quiet machine with 32 AMD EPYC cores, with the builds in turn.
Each cell has the median and the range of six runs, in µs of server CPU for each shipment. The two rows ran side by side, each always on the same cores.

| the load's token | before | after |
|---|---|---|
| `admin` | 447 (443 to 448) | 442 (436 to 457) |
| before `admin`, and after that only grants | 451 (447 to 452) | 448 (443 to 465) |

Neither difference can be told from noise. The worst runs, at 2% and 3% more, came from one round. The benchmark has only one token, so for the second row
a patch judged its starts, messages, signals, polls, job results and reads under six grants.

## Tenants

A tenant would be one more field of `api.Grant` and of `api.Scope`, and one more test in `Grants.Allows` and in the scope's methods. The
rules in `gateway/guard.go` would not change. What tenants need beyond that is separate names in the catalog and the shards.
