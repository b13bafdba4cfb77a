# All that can fail in a promotion comes before its claim

2027-01-10. Status: stands. It replaces the steps of a promotion in [the standby's entry](2027-01-10-standby.md).

## The problem

The claim stops the primary for good. Independent checks found three ways in which the standby then did not serve, a way to make two
claims, and two in which the primary did not stop. Only the chosen options were built; the others were ruled out by argument.

## Checking every node

| option | result |
|---|---|
| Each node's hello says which point it has, and its trouble | The nodes follow a moving primary, so they would have checked different points, and a trouble could be 10 s old. |
| The founder reads all the files itself | That takes as long as a restore, and says nothing of another node's disk, flags or access. |
| The founder has all nodes stop following, and then load one point by its name | Chosen. A mirror cannot go back, so the stop comes first. A node follows again 3 s after the founder's last word. |

A node that is silent before the claim makes the founder wait for it, as at any founding. After the claim the primary may have added
one more point. If a node has trouble with that, the cluster begins from the first, whose files the nodes that have gone on must read again.

## One claim

| option | result |
|---|---|
| Write the claim twice, and refuse unless the second write fails | It detects such storage only when the region is lost, and then allows no promotion at all. |
| Write a bid, list, and claim only if it is alone | Chosen. Of two standbys, the one that lists later sees the other's bid. It needs only a listing that shows what has been written. |

Two bids that meet would both fail, so the higher is withdrawn, and the lower tries again for 5 s.

## A primary that hears nothing

Three things are wanted:

1. A standby can be promoted while the primary does not answer, since that is what it is for.
2. A cluster goes on serving while only the backup's storage is out of its reach.
3. No write is acknowledged long after a promotion.

Take two runs in which, from one moment on, the primary's nodes reach each other and their clients, and nothing else. In the first
the storage is down and nobody promotes anything. In the second the network is cut, and by 1 the standby is promoted. The primary gets
the same messages in both, so it acts alike. By 2 it serves for ever in the first, and so it breaks 3 in the second.

A lease on the storage gives up 2. A lease that either the storage or a standby may renew gives up less, but a cluster cannot know of a
standby that is started only after the cut, as the runbook allows. So every cluster with a backup would still stop with its storage.
We keep 1 and 2, and use both ways by which the news can arrive: the storage, and the promoted cluster's own frames.

Those frames go to the nodes that the point's catalog lists. A node that joined later stops only by the storage.
