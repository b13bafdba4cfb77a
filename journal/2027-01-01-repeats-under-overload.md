# The repeat of a stored start, under overload

Date: 2027-01-01
Status: current

## Problem

Admission comes before the shard looks at a request id. So while a node was overloaded, the repeat of an acknowledged start was told that
"nothing was stored". A client that believed it would start the instance again under a new id.

## Options

Only the last was built. The others were weighed on paper.

| option | against it |
|---|---|
| Only change the wording | A client in doubt cannot learn its answer for as long as a disk stays full. |
| Admit whatever says that it is a repeat | Stock clients cannot say so, and a flood that does say so is logged. |
| Keep recent answers on each node | A repeat through another node misses, and so does one after a restart. |
| Look up every refused start | At three times capacity, two of three starts make a trip that shedding exists to avoid. |
| **Look up refused starts within a budget** | A repeat beyond the budget is refused, and is told that it was not looked for. |

The look-up is a linearizable read on the leader, which shares its code with the logged start. It happens in one place, after any refusal for
overload, whether the node, its shedding or the leader made it. A start that is not found may still be in the leader's queue, so the refusal says
"so far", and clients stay in doubt.

With a single budget, a flood of new starts would use it up. The Go client knows when it has no attempt in doubt, and says so. Those starts get 50 look-ups a second (10 [since](2027-01-01-flows-measured.md)),
and all others, among them every start over REST or Zeebe's protocol, get 1,000.

## Clients

The Go client already ended a single call as unknown. But its error tells the caller to call again with the same id, and that second call could end as
refused. It now remembers the last 65,536 ids that were in doubt, and `client.InDoubt` covers a program that has restarted. The command line
treats a `--request-id` from the user as possibly used before. The benchmark counted a start as refused if its run ended while that was in doubt.

## Measured

One node on one core, on a machine that was shared and heavily loaded, so runs of one build differ by up to a factor of two. "Without" is the same build with the look-up taken out.

| | without | with |
|---|---|---|
| 100 repeats of a stored start during a flood, answered with its key | 83, before this change | 100 |
| 50,000 starts a second on the stream: CPU for each finished shipment (one run) | 120 µs | 120 µs |
| the same: finished a second | 9,405 | 9,283 |
| 30,000 a second on the stream: p99 of refusals (two runs) | 134 and 144 ms | 144 and 348 ms |
| 5,000 to 6,000 a second over REST: starts accepted (mean of four runs) | 13,800 | 13,000 |
| the same: p99 of refusals | 337 to 623 ms | 381 to 1,069 ms |

Over REST nothing says which starts are new, so up to 1,000 refusals a second wait for a read behind the shard's queue. That is the price.

## What is left

Messages that would start an instance are not looked up. Their refusal says so.
