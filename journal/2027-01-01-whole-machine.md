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
**The limit was the generator,** which sent up to 2 s late while half of its cores were idle. Its mutex profile showed about 2,000 goroutines waiting at any moment, three fifths of them at the benchmark's meter
and a third at the Go client's stream. The stream's sender and receiver queued for that lock once for each request, behind all the callers. They now take it once for each batch, which matters to any busy user of the client.
The meter's updates no longer wait at all. One generator of eight cores then offered 43,000 shipments a second, 1 ms late on average, where it had been 264 ms late at 31,000.

## Figures

FIGURES

## What is left

- **The control loop is the next limit.** It takes about 33 µs for each shipment of its node, so it fills a core at about 30,000 a second. No one function has more than a quarter of that: it is the routing of ten calls,
  the copying of frames, and allocation. Dividing it means dividing the router and the mesh. Until then, a machine with more than eight cores should run several nodes.
- Decision evaluations and the look-ups of refused starts have budgets that do not grow with the cores.
- Shares follow the number of cores, and not their speed.

## Through Zeebe's calls

`bench shipments --protocol zeebe` makes one gRPC call for each write, and reads views through REST. That protocol's jobs do not carry the business id, by which the benchmark's workers recognize a shipment.
Looking each one up would have added a read to the job, so these shipments repeat their tracking number in a variable.

A shipment costs about three times as much as through the batching stream. At 1,400 a second a core, the two HTTP reads took 19% of a node's CPU, and the three gRPC calls 24%. Most of both is inside the libraries and the kernel.
A tenth of a call went on growing the stack of a new goroutine, so the server now keeps goroutines for calls. That did not lower the cost measurably: 850 and 863 µs against 846 and 845.
The p99 was lower in three of four pairs of probes (104 against 186 ms, 133 against 303, 165 against 272, and 642 against 91), which is why the change stays.
