# A node that uses its whole machine

Date: 2027-01-01
Status: current

## The problem

Three nodes of eight cores missed 1,125 shipments a second a core while they used a quarter of those cores. A node led one shard for every four cores,
wrote one checkpoint at a time, kept the memory and the log of a one-core node, and reached its longest batch interval at a fraction of one core.
All nodes led the same share of the slots, whatever their size.

## What we chose

**A core is the unit.** A node with n cores is sized like n one-core nodes. It has n shards to lead, n times the memory budget, and n times the log for replicas that lag.
Its load is measured as a share of its cores, and it writes up to 1 + n/2 checkpoints at once.

**The cores are those that the process may run on,** up to its control group's quota. A pinned process takes the same fraction of the memory as of the cores, so that
several nodes can share a machine without a flag. At first `--cores` cut the memory down in the same way. A pod with 4 GiB and one core of its host's 64 would then have had the smallest budget, so we took that back.

**The smallest node of a cell decides its weight,** and cells are formed from nodes of one size. Weighing each node by its own cores was considered only on paper: in a cell of 8, 8 and 1 cores,
the small node would have to follow sixteen shards. Nodes that join one at a time land in mixed cells, and a test found that three large ones then led 32% of the slots where 67% was fair.
So the planner forms mixed cells anew when that raises their weight by more than 15%.

## What else was in the way

With those changes, three 8-core nodes still had a p99 of seconds, at 2.3 busy cores each. We suspected the disk, but with the data in memory the figures were the same.
**The limit was the generator,** which sent up to 2 s late while half of its cores were idle. Its mutex profile showed about 2,000 goroutines waiting at any moment, two thirds of them at the benchmark's meter
and a third at the Go client's stream. The stream's sender and receiver queued for that lock once for each request, behind all the callers. They now take it once for each batch, which matters to any busy user of the client.
The meter's updates no longer wait at all, and the benchmark's calls no longer share one context. One generator of eight cores then offered 43,000 shipments a second, 1 ms late on average, where it had been 264 ms late at 31,000.

## Figures

These are probes of 12 s, not scores. Three nodes and several generators shared one virtual machine of 32 cores and its disk, with 50,000 residents a node. Each group of rows had a fresh machine.
Each cell has the rate a core, and in brackets the worst p99 in ms. No answer was wrong.

| machine | cores a node | probes | note |
|---|---|---|---|
| A | 6, with 4 shards | 1,800 (806), 2,400 (2,125) | The host withheld the cores for 580 s in all, so this says nothing of the number of shards. |
| A | 6 | 1,800 (69), **2,400 (72)** | 3.6 cores were busy. |
| B | 1 | 2,400 (49), 3,000 (51), **3,400 (59)** | |
| B | 4 | 2,400 (52), 3,000 (54), **3,400 (67)** | 2.6 cores were busy. A shipment cost 235 µs, against 205 on one core. |
| B | 8 | 1,800 (568), 2,400 (595), 2,800 (1,392) | These were the machine's first runs, and touched memory that the host had yet to back. |
| B | 8 | 1,800 (104) | This had one generator, and 10,000 residents a node. |
| C | 1 | 3,800 (69), **4,300 (62)** | |
| C | 8 | 2,000 (2,244), 2,600 (428), 3,000 (1,956) | The generators had eight cores, were 72 to 92% busy, and sent up to 1.9 s late. |
| D | 1 | 4,300 (837), 5,000 (125) | |
| D | 4 | 3,400 (1,163), 4,000 (1,681), 4,600 (707) | The host withheld the cores for 190 s. |
| D | 6 | 2,600 (171), 3,200 (990), 3,800 (1,551) | It withheld them for 270 s. |
| D | 6, data in memory | 3,200 (130), 3,800 (218) | It withheld them for 70 s. Starts were refused at 3,800, with 4.4 cores busy. |

So on one quiet machine, four-core nodes carried as much a core as one-core nodes did at every rate that was tried, though neither was at its limit. **No probe of eight-core nodes kept the limits.**
One machine cannot show whether they would, since 24 cores at 3,000 a second need all of the other eight for the generators.
A shard for each core was not compared fairly with fewer. We chose it because a leader's apply loop has about 45% of a node's work, so it can keep at most two cores busy, and has no room for a burst if it does.

## What is left

- **The control loop is the next limit.** It takes about 33 µs for each shipment of its node, so it fills a core at about 30,000 a second. That is spread over the routing of ten calls,
  the copying of frames, and allocation. Dividing it means dividing the router and the mesh. Until then, a machine with more than eight cores should run several nodes.
- Decision evaluations and the look-ups of refused starts have budgets that do not grow with the cores.
- Shares follow the number of cores, and not their speed.

## Through Zeebe's calls

`bench shipments --protocol zeebe` makes one gRPC call for each write, and reads views through REST. That protocol's jobs do not carry the business id, by which the benchmark's workers recognize a shipment.
Looking each one up would have added a read to the job, so these shipments repeat their tracking number in a variable.

A shipment costs about three times as much as through the batching stream. At 1,400 a second a core, the two HTTP reads took 19% of a node's CPU, and the three gRPC calls 24%. Most of both is inside the libraries and the kernel.
A tenth of a call went on growing the stack of a new goroutine, so the server now keeps goroutines for calls. That did not lower the cost measurably: 850 and 863 µs against 846 and 845.
The p99 was lower in three of four pairs of probes (104 against 186 ms, 133 against 303, 165 against 272, and 642 against 91), which is why the change stays.
