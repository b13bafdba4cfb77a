# Child instances and timer starts across shards

Date: 2027-01-01
Status: current, and extended by [cycle catch-up](2027-01-01-cycle-catch-up.md)

The options here were weighed on paper, and only the chosen ones were built.

## Where a child runs

On its parent's shard a call would be one commit. But a multi-instance of 10,000 calls would then load one
shard, and a tree of calls could never be split. So a child goes to a slot drawn from its parent's key and
wait, and the two exchange [mail](mail.md). A call with a deadline has since become [the exception](2027-01-01-message-takers.md#a-deadline-on-a-call).

Each side has one place in its outbox, where later news replaces earlier. A cancellation therefore replaces a
call that was never delivered, and a child that ends at once sends one mail, not two. The child's shard keeps a
row for each call, which a cancellation writes too if it comes first. That row is the only thing that a repeat
can meet, so it must outlive the parent's sending: the parent deletes its call from the outbox on any news of the
child, and the row goes a dedup window after that news is confirmed.

## Who looks the process up

A shard must be deterministic, and the catalog reaches its replicas at different times.

| | cost |
|---|---|
| Every shard logs every deployment | each deployment is work for every shard, used or not |
| The receiver's leader looks it up before logging | the replica would have to open commands that it now only packs |
| **The sender's node looks it up as it delivers** | a call to the same shard also goes round by the outbox |

The last reuses what a start already has: the node's copy, the catalog's word before "not deployed", and sending
the model on first use. Two copies of one call can name different versions. The first to arrive wins.

## An error that leaves a child

Camunda knows at once whether some parent catches an error, since all of them are in one partition. If none does,
the incident belongs to the element that threw.

We could have sent the codes that the parents catch down with each call. The child could then stop at once. But
the list goes stale when a parent is migrated or an event subprocess has been used, and escalations that do not
interrupt would still need mail that is caught exactly once. So the throw climbs while its element waits, and
comes back if nothing interrupts. The price is that the child's other paths run on for a round trip.

## Timer start events

The catalog's leader could have fired them, which is a scheduler that everything depends on. Or it could have
mailed each change to a shard, which gives the catalog an outbox. Instead each leader compares its own node's
copy of the catalog with its rows whenever the copy changes. The row holds the catalog's version, so a leader with
an older copy cannot bring old timers back. The instances start on the same shard, in the commit that moves the
timer on. One process's timer starts are therefore bounded by one shard.
