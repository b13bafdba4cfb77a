# A node's work does not grow with the cluster

Date: 2027-01-01
Status: current

## The problem

The test of scale compared idle clusters, and an idle node was indeed as cheap at 1,000 nodes as at 100. But some events concern all nodes at once.
We read every timer and every loop over members or shards, and then counted the suspects in the simulation, with `TestRareEventsCostANodeABoundedAmount`.

| counted | before: 96 nodes | 400 | after: 96 | 400 |
|---|---|---|---|---|
| copies of a deployment that the busiest node sends and receives | 101 | 410 | 16 | 22 |
| the same for the mean node | 6.9 | 7.9 | 2.1 | 2.1 |
| pings for each shard that a node first uses | 4.9 | 5.0 | 1.0 | 1.0 |
| pings a second to one replica while all nodes wait for its election | 3,876 | 16,642 | 984 | 794 |
| reports a second from one node while every node is polled | 292 | 1,228 | 73 | 97 |
| hints a second to a lone, busy worker while all shards have jobs | 953 | 4,028 | 163 | 197 |

At 1,000 nodes the same rows are now 26, 2.1, 1.0, 499, 99 and 0. The last says little, because hints are then repeated less often than the count lasts.
Before, the reports also grew with the rate of polling, which was about three calls a second to each node in that count.

## Deployments

The node that took a deployment told every node its version, and then sent the files to each that lacked them. That is 4 GB from one node, for 4 MiB at 1,000 nodes.
It also went through its whole list of nodes for each reply, and every node searched the members for its own address at each piece of gossip.

Now gossip carries the files, and a node fetches them from the first neighbour that offers them. The deploying node offers them to eight nodes every 200 ms, and only collects confirmations from the rest.
That is still two small messages for each node, once. A tree that collects them would remove those too, but each dead node in it would have to be found and bypassed within the 2 s that the reply may take. It was not built.

## Leaders

The obvious idea is to send a write straight to the catalog's preferred leader. It fails twice. A write that names no term could arrive late, after that node has been elected again and a later attempt has been
answered. And a write to a guessed node that is dead is in doubt, so a shard without a quorum would answer "unknown" where it now refuses. So the guess only decides whom to ping.
A refusal that names a leader and its term is as good as the answer to a ping, because that election has happened.

The larger cost was not the first use but the election, when every node pinged all replicas every 50 ms. Pinging less often would alone have lengthened each outage by up to 1.6 s at 1,000 nodes. So replicas hold
a ping until they know a leader. The test requires the last node to find the new leader within 150 ms of the first. Clusters of up to 32 nodes still ping at every tick.

The first version still counted 1,938 pings a second at 96 nodes. Its interval was a tick short, and each neighbour that was asked to forward a ping began by pinging all replicas itself.

Spreading leaders by gossip was rejected. Changes of leader grow with the cluster, and every node would hear of all of them.

## Surveys

| option | why not |
|---|---|
| Answer the topology from the catalog alone | It would call a dead node healthy. |
| One node surveys, and passes the result down a tree | The result has a row for each node, so the inner nodes carry bytes in proportion to the cluster. A node that is cut off needs a survey of its own anyway. |
| Use each report for a time in proportion to the cluster | Chosen. |

The price is age: 3.8 s at 400 nodes and 9.8 s at 1,000, which the answer states. A node that was in trouble, or holds a group without a leader, is asked again eight times as soon. Up to 24 nodes, every answer is still current.

Whether the cluster is settled takes a whole plan to find out. `BenchmarkMap` put that at 69 to 110 ms for 1,000 nodes on a busy machine, and it ran on the control loop. It now runs in the background.

## Job hints

A shard with jobs told a node with demand of them every 100 ms, so a lone worker heard from every shard ten times a second. A node keeps a hint until the shard is empty, so once each has been told, a repeat only
makes up for a loss. Its interval now follows the number of nodes for each worker. A worker that is idle renews its demand every 2 s, and that still gets a hint at once.

## What still grows

- Every node applies and stores each change of the catalog, and a large cluster has more of them while it grows or is repaired. One took about 0.5 ms at 1,000 nodes, apart from its fsyncs.
- Every node that starts reads the catalog's version from its leader, once. So does a node that is asked for a process that it does not know.
- A leader looks at a flag for each shard that it has written to, four times a second.
- Neighbours, and with them gossip and job demand, grow with the logarithm: five at 100 nodes and six at 1,000.
- A description of the cluster, a search and a rollout have one item for each node or shard, on the node that the client asked.

The roll call is bounded like a deployment. Readiness, metrics, forecasts and the census of queues look only at a node's own replicas.
