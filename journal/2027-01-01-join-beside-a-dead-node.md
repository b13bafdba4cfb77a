# Starting a new node beside a dead one

Date: 2027-01-01
Status: current

## Problem

Kill one node of three and start a fourth. For the five minutes of `--replace-after` the dead node was still an active member, so the planner
put replicas of the new groups on it. A new group must hear from all its members before it trusts its disks. So it waited, the healthy nodes
failed `/readyz` with a message about lost writes, the move was given up after 10 s, and then it was planned again.

A watch that polls readiness every 25 ms in the simulation showed a second fault. Established nodes failed the probe in every move, with no node dead,
because founding a group looked like recovering a disk, and a hand-over like having no leader.

## How the planner learns who is dead

Only the last option was built. The others were weighed on paper.

| option | against it |
|---|---|
| Log a "suspected" flag in the catalog after a few seconds of silence | Every restart adds two changes to a history that all nodes keep for ever. A node that died just now is still missed. |
| Learn from a move that was given up | The first plan still goes to the dead node, and costs 10 s and a copy. |
| Give up any silent node that a plan needs | A zone that is cut off for half a minute during growth sets a third of the cluster moving. |
| **The catalog's leader calls the roll before it logs a plan** | One round trip before each plan, and 3 s if a node is dead. |

Avoiding the dead node alone would have left the fourth node idle and every shard at two replicas for five minutes. So each new node that is alive
replaces one silent member at once. The grace period exists to avoid copying data, and a join copies a share anyway. If the member was only restarting,
it takes its share again, and the cost is some more moves.

## Readiness

Three routine events are excused; `replica/replica.go` has the rules. A plain delay before any trouble is reported was rejected on paper, since it
would also hide a disk that has just come into doubt.

A new group that waits for its members is ignored only if the node heard of the move after it had come to trust its copy of the catalog. Otherwise the node
may have been wiped after the hand-over, and the group may be in charge already. So a node that restarts during a move whose target is dead is not ready until the move has been given up.

The price is that a node which is cut off fails the probe about 2 s later than before.

## Measured

Three one-core nodes held 120,000 instances and were offered 500 shipments a second. One was killed, and a fourth started at once. The first hand-over came after 6 s
and the last after 21 s, with no shard split. The two healthy nodes passed all of 6,048 probes, made about 13 ms apart.

## What is left

- A node that dies just after the roll call is still a target. That move is given up after 10 s, as before, and is not planned again while the node is silent.
- A node that dies after the new one has been given its cell is not replaced early. Moves that need it wait for its grace period or for `millrace drain`.
- A node that the catalog's leader cannot reach directly counts as silent, even if others can reach it.

## A test that had to change

`TestADrainThatAMoveUnderWayWouldThwartIsRefused` killed a node and then waited for a move onto it, which is the defect itself. It now kills the node
as soon as the move has been logged. What it demands is unchanged.
