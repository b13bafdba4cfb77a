# Shards keep their own answers about called processes, decisions and forms

## The problem

Only the catalog knows which version a model means, and a shard must not read it, because its replicas' caches differ. So every call, decision and form was an envelope through the leader's node.
That took a commit each, and other inputs could come in between. Now that a family takes no input until its run has ended, each would also have held up the whole family.

A request that follows a deployment's acknowledgement must get the new version, and such a deployment must not wait for every shard.

## Options

| Option | Verdict |
|---|---|
| Roll every deployment out to all shards, like start events. | A deployment would need every shard, and every shard would store every model. |
| Let the node that receives a request attach its version of the catalog. | Timers and envelopes come through no such node. |
| Let the leader poll its node's cache, as it does for timer start events. | A request can be proposed between the acknowledgement and the poll. |
| Keep answers in rows, and outdate them in the order of the log. | Chosen. |

Only the last was built. The others were rejected by argument.

## The choice

A deployment is acknowledged only once the nodes have it. Before each batch, the leader's control loop compares its node's version with the one that it last proposed, and logs it first if they differ (`replica.Prefacer`).
A row counts only if it is at least that recent. So each deployment costs an active shard one small entry, and one commit for each binding that it then uses again.

In steady state a start with a call, a decision and a form takes one commit and no envelope, and its first use takes four. A multi-instance of 10,000 decisions takes fewer than 100. `internal/shard/binding_test.go` holds both.

## Wrong guesses and limits

- We first meant the logged version only to rise. A leader whose node is behind could then answer nothing, or its old answer would pass for a new one under the next leader. So such a leader lowers the version, and the rows that are newer still count.
- A node that lacks a resource used to wait for the catalog without limit. It now waits a second, and then the element gets an incident. On a node that a deployment has not reached, that incident can be needless, and has to be resolved.
- A node that lacks the calling model, or has not checked its cache since it started, gives no answer. The run then waits, and ends in `RUN_TOO_LONG` if a timer falls due behind it.
