# Going on with one replica of three

Date: 2027-01-08
Status: current

**The problem.** After one of two regions was lost, `millrace recover --gone` said that there was nothing to recover. It knew
only replicas that doubt their disks. A sound replica without a quorum doubts nothing, so the operator had to start empty nodes at the dead
addresses, which may have gone with the region.

| option | why not |
|---|---|
| A surviving node runs a stand-in for a dead member | It keeps the rule that a group never changes its members. But a node is its address, with one log and one mark, so this needs a second node inside the first. |
| The survivor seals its group by force, and forks a successor | A seal is a committed entry, and the catalog that plans successors is down too. |
| **The catalog leaves the group to its survivor** | Chosen, and the only one built. |

A group of one already works, and so does its growth to three, because that is how a cluster of one grows. So the order only
shortens a placement, and the rest is old code. The loss is recorded in the same change, so the replica cannot lead before it knows of it.

The catalog's own survivor could have written that change straight into its cache. But its log may hold entries that it will
commit as soon as it leads, and those would take the same version. So it first runs alone by a note in memory, and then records
the change like any other. If it restarts in between, it is back without a quorum, and the order is repeated.

A survivor that has rebooted takes two orders: one ends its wait, and the next leaves the group to it. In the other order it would
be the only replica before it was verified, and would wait to hear from every member.

Two nodes that were given up are still a quorum of their old groups, and nothing can stop them from serving their own clients
if they return. That was so with stand-ins too.

## Pods beside a dead one

A StatefulSet that starts its pods in parallel rolls from the highest down, and does not look at the lower ones. So it stops a
running pod beside a dead one. A hook before the stop would need a token and would hold up every uninstall. The chart now looks at the
StatefulSet during an upgrade, and switches it to `OnDelete` while a pod is not ready.

The chart used to demand an even spread of all pods, which two zones meet. The first mend added `minDomains: 3` to that. But
while a zone is empty, such a rule allows one pod in each other zone, so a pod that is replaced during an outage would never come back.
Only the first three pods are now bound to three zones, and the rest are spread by preference.
