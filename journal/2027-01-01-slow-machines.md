# Moving the lead off a slow machine

Date: 2027-01-01
Status: replaced by [one measure of a leader](2027-01-08-leadership.md)

## The problem

Twelve one-core machines had held a p99 of 96 ms at 600 shipments a second each. Twenty minutes later they had a p99 of 312 ms at 650, and refused 3% of the starts.
The new timing of writes showed that about two thirds of the slow ones went to one leader. A probe on that machine found it frozen for 30 to 80 ms about once a second, presumably by a neighbour on its host.

Every client's requests go to every shard, so one machine in 48 decides the 99th percentile. Among 48 there were always several slow ones, and they changed within minutes.

## The signal

| candidate | why or why not |
|---|---|
| CPU readings, as fixed weights for the shards | An earlier experiment gained nothing, because speeds drift. |
| The time of an fsync | It is in use for slow disks, and does not see a slow processor. |
| How late the node's own timers fire | It misses the time that frames wait in the machine's network. |
| **The shortest average round trip to any peer** | The slow machine measured 22 to 29 ms on every link. The shortest on each other machine was 3 to 5 ms. It costs nothing, since frames carry echoes anyway. |

## The design

A leader whose lag has been over twice a follower's for 2 s lends it the lead. Relayed frames avoid a link whose round trip is over twice the usual one.

We had assumed that this needs several shards on each node, because a follower that takes a second shard would do twice the work. That was wrong. Most of a node's cost is for packets, its own clients and the shards
that it follows. Nodes that led two or three shards were 17 to 37% idle, like the others.

A flood also makes a node lag, and would only move with the lead. So a node lends only if it leads at most one and a half times the work of the other.

## What failed

At first the lead returned after a minute unless the node was still twice as slow. A node that has lent its shard has less to do, so it passed that test, took the lead and lent it again a few seconds later. Writes to one such
node had a p99 of 454 ms. It must now be as quick as the follower, and the first loan lasts two minutes.

## What is left

A slow machine still serves its own clients, and only they could move away. In one run, leaving out all writes from and to the eight worst machines lowered the p99 only to 100 ms,
from about 112. So after this change the tail is spread over all machines, and comes from short freezes at each of the six or so nodes that a request visits.
