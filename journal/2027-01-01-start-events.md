# Shards decide what a message or a signal starts

Date: 2027-01-01
Status: current

## The problem

The node that received a message looked up, in its own copy of the catalog, which processes the message starts. A node that
was paused or cut off during a deployment had an old copy. It stored the message as starting nothing, or an old version, and
answered 200. A repeat through a healthy node got that first answer again. On real processes this happened 18 times of 18.
In the simulation, all 24 runs of `TestAPausedNodeStartsWhatWasDeployedMeanwhile` failed, for first versions, new versions, dropped start
events and deletions alike, and so did 14 of the first 20 seeds of `TestSeedsWithStartEvents`.

The seeds had not found it before because an amendment excused messages sent through unreached nodes. That amendment is gone.
`millrace verify` had not, because it deployed such start events only before the faults began. Its aimed schedule now does so throughout. While that story was part of the random schedule, 80 s of pauses
and partitions on three nodes (seed 7) broke `message-starts` and `signal-starts-once` three times each before the change, and never after it.

## What is possible at all

Suppose that a node and a shard's majority are cut off from the catalog together. They cannot tell this from a catalog that is
down, and P9 then requires them to go on starting the processes that they know. If a deployment that deletes one of those processes
were acknowledged on the other side, the promise would be broken. So that deployment must not be acknowledged. Every correct design has
this cost, and the options differ in what else they cost.

## Options

Only the last was built. The others were weighed on paper.

| option | why not |
|---|---|
| Ask the catalog for each publication | The catalog's work grows with the traffic, and messages stop while it is down. |
| Leases on a node's copy, which a deployment waits out | A lease cannot be renewed while the catalog is down, so message starts stop, against P9. A paused process also cannot trust its own lease. |
| Start late: a shard that hears of a deployment goes back over its newer messages | It mends a missing start, but cannot undo the start of a version that was replaced or deleted. |
| Fence each shard with a version number, and refuse publications resolved against an older one | Correct, but a stale node must fetch the catalog before it can publish anything, also to live instances. It needs a new kind of refusal and a retry path in the router. |
| Keep the start events in each shard's rows, and acknowledge a deployment once the shards have them | Chosen. |

With the table in the shard, a stale node is harmless, so nothing is refused or retried. Thrown signals, detours and messages without a key go
through the same look-up. A split copies the rows like any others. A node that has rebooted and cannot prove its copy of the catalog used to refuse
all publications, and now takes them.

Leaders pull the table from their own node's copy, as they do timer start events, so a deployment completes even if the node that took it dies. That node
only asks each shard how far it is. An update carries the catalog's version, so a leader with an older copy cannot take the table back.

## What it costs

- A publication does one comparison in a cluster without such start events, and otherwise one row look-up. It no longer carries definition keys.
- A deployment with a message start event costs every shard a few log entries, and a copy of the model. Models used to be logged on first use, but
  then a stale node could be asked for a model that it lacks. A file is stored once for each of its processes, so a deployment is now refused if that comes to over 64 MiB.
- Such a deployment answers 504 while any shard lacks a majority. One with only signal start events needs only the shards of their names.
  Deployments of other processes are as before.
- A process counts as having start events if any of its versions ever had them. Comparing only the last two versions looks enough, but is wrong: the
  change that dropped an event may itself have ended with 504, so a shard may still have it. For the same reason a deployment that changes nothing also waits.

## What remains

A message is judged when it is first stored. If its reply is delayed past a deployment, it started what was in force before. No design can prevent that,
because the reply may already be on the wire.
