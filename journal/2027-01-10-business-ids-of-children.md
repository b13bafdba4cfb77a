# Business ids of children

## The problem

A search by business id asks that id's shard, and the others only if a root there may have children. Camunda 8.10 lets a call give its child
another id, and no root leads to such a child. So a node asked all shards if its cache of the catalog had such a call.
A node that had missed the deployment answered `exact`, with no child and no missing shard. [A check](runs/2027-01-10-check-of-camunda-8-10.md#leads) had read this in the code,
as new-named-child-missed. `stale_node_children_test.go` shows it with six seeds of six.
On five real processes, a node that had been paused during the deployment missed the child in 60 searches of 60, which were sent just before it woke.
It found all 24 children that had inherited their ids, both before and after this change.

The node that is asked may be cut off together with a quorum of the id's shard. Neither can tell that from a catalog that is down.
So if the child may have any id, then the search, the call or the deployment must need a shard that it does not need today.

## Options

| Option | What it costs |
|---|---|
| Every search by business id asks the catalog, or all shards | The commonest look-up depends on them, even where no model has such a call. |
| The same, but only while the node has not heard from the catalog lately | An outage of the catalog widens everybody's look-ups, and a new call must wait until such leases have ended. |
| The shard tells the node that its cache is stale | This was the first guess. It does not help where the shard knows no more than the node. |
| The child registers with its id's shard before it starts | A call within a call tree would wait for another shard. The row needs retention, erasure and splits. |
| The child runs on its id's shard | It is then a spread call. Calls under a deadline, of a suspended instance or below a spread call never spread, because timers and resumptions must reach them. |
| All shards log the call before it is deployed | It was built, in e619a936 and f1323d2c, and passes both of its simulations. See below. |
| A child has its parent's id or none | Chosen. A model that gives another is refused at deployment, as the last release refused it. |

The design that was built adds a deployment in two rounds, a stamp in each search and each shard, and a second limit on waiting deployments.
It needs an exception to P9. A deployment gets 503 while any shard is down if it puts a process at or below such a call. That includes a model with
only plain calls, which somebody else's model calls. And with any design but the two that involve the id's shard, one such call sends the tenant's
look-ups by business id to all shards, unless they name a process that it cannot reach.

The chosen rule deletes the catalog's graph of calls, and no search's route depends on what is deployed.
Its price is a gap in the coverage of Camunda 8.10. An indexed variable finds such a child instead.
If the feature is built again, start with the registration, since only the call that names an id pays for it.

## Two details

- An empty `businessId` still gives the child none. No search can miss it by that.
- Only a new deployment is refused. A stored model with the attribute still parses, and its children have their parent's id.

The test of which searches went to all shards is gone with the graph, and random models no longer give a call an id.
The revision of the rules is 24.
