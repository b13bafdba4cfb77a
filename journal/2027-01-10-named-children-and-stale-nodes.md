# Named children and stale nodes

## The problem

A search by business id asks only the shard of that id, unless the node's cache of the catalog has a call that gives its child an id of its own.
A node that had missed the deployment of such a call answered `exact`, with no child and no missing shard. [A check](runs/2027-01-10-check-of-camunda-8-10.md#leads) had read this in the code.
Two simulations in `named_children_stale_test.go` reproduced it, each with all six of its seeds:

- One node is cut off during the deployment, and is asked as soon as it is back.
- The node that is asked is cut off together with a quorum of the id's shard. Neither can tell that from a catalog that is down.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| The node asks the catalog, or all shards | Every search by business id would need them. |
| The shard says which deployments its leader knows | This was the first guess. It mends the first simulation but not the second, where the shard knows no more than the node. |
| The same, and the deployment's reply waits for all shards | The deployment is in force while it waits, so its children are still missed. Only its reply changes. |
| Each named child registers with the shard of its id | It is the most exact, but each such call needs one more shard, and the row needs retention and erasure. |
| All shards hear of the call before it is deployed | Chosen. |

In the second simulation the search must be answered without news. So either the child or the deployment has to wait for that shard, and deployments are rarer.

## The rule

No deployment lets a process have named children until every shard has logged the stamp of a change that says so.
The catalog commits that change and refuses the deployment. The node waits for a rollout, and sends the deployment again.
A search carries the stamp of its node's cache, and a shard that has logged a later one has the node ask all shards.
A shard stores only that number, among its process settings. The list of processes now comes from those changes, and maps no longer derive it from the definitions.

## The price

- A deployment that adds a process to the list needs every shard, and gets 503 while one is down. Such deployments wait in a room of their own. At first they kept their place among the others, which brought back [an earlier bug](bugs/2027-01-09-waiting-deployments-refuse-others.md), whose test now has this case too.
  Further versions with the same calls need no shard. Nor does any later deployment of a tenant once a computed call stands for all its processes.
- A node that has missed such a change asks all shards for any business id, of any tenant, until it catches up.
- A refused deployment leaves its processes in the list, which only widens searches.

## What was checked

Both simulations pass. The second also shows that a cut-off shard still answers a search alone, and that a plain deployment still succeeds.
The revision of the rules is 23, and the fixed log is renewed.

These pass too: `make lint`, the tests of the packages `catalog`, `frontend`, `view` and `millracetest`, and the simulations whose names mention deployments or suspension.
These were not run: the rest of the simulation, the tests of other packages, and those on real nodes other than the fixed log.
A test of the catalog interleaves such deployments. None has one beside a split, a restore or a loss in the catalog.
Backups of earlier development builds of cluster version 4 lack the new change, so after their restore a search misses the named children of the calls that they have. No release has such calls.
