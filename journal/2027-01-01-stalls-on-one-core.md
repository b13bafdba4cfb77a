# What stalls a node with one core

Date: 2027-01-01
Status: current

## Problem

On slow one-core machines the p99 missed 100 ms long before the core was full. Marks of 15 to 117 ms, about every 2 s, looked like the cause. But a larger heap had
[not helped](turns.md).

So we sampled a node's core 2,000 times a second with `perf`, and listed what filled each long stretch without an idle sample. These are the findings
at `a6d0479`, at 1,000 shipments a second a node, on an EPYC. A slow machine takes up to 2.8 times as long.

| what held the core | for how long | how often |
|---|---|---|
| a comparison, hashing the active layer on the apply loop of all three replicas at once | up to 114 ms, and 72 ms to build a map of its keys | every 15 to 64 s for each shard |
| faults on heap that was new, or that Go had given back to the kernel | 70 to 100 ms within a second | whenever the heap's goal rose |
| a collection | 12 ms of marking, then 9 ms of sweeping | every 2.4 s |
| the start of a checkpoint, ordering rows that nobody scans | 8 to 12 ms | every 5 s |
| an audit of a write set | 10 to 18 ms | every 10 s |

The live heap already had few pointers: 6.3 MB of 150 to 300 MB were scanned.

## What was built

- **A digest in steps** (`store.Digester`). It walks the active layer while that is being written, and a write first hands it the row's old value.
  Freezing the layer at the comparison would have been simpler, but makes three replicas checkpoint at once, and is impossible while a checkpoint is outstanding.
- **A steady goal for the heap** (`node/heap_goal.go`). The headroom follows the scanned bytes, the goal is the highest of the last 30 s, and new memory is touched slowly before it is needed.
- **Frozen tables are ordered by their first scan,** if there is one.
- **Less to mark.** The OpenAPI document was kept as 25,000 objects. Without them 4.4 MB are scanned.
- **Less garbage.** Frames, write sets and the buffers of sorted files are recycled (`platform/buffers`). The simulation wipes each frame after use, so that keeping one fails there.
- **Write sets are compressed** with S2. A sample shrank by 48%, for 0.8 ns a byte on the leader and 0.3 on each follower. Its better level saved 2% more for three times the time.
- **A new profile for the compiler.** Since the packages were moved, the old one had matched a third of our functions. `scripts/renew-profile.sh` makes one, and a test notices such a move.

## Numbers

Three nodes had one core each of a machine that others kept busy, and their data was in memory, so that the shared disk played no part. Runs lasted about 30 s, with 40,000 residents a node.
They are probes and not scores. A *slowed* core lost 400 µs of each millisecond to a real-time process. The builds ran in turn, and each cell has all three runs.

| | before | after, at `21b972f` |
|---|---|---|
| 7,500 a second: worst p99, ms | 235, 193, 170 | 69, 75, 58 |
| &emsp;refused | 878, 2,907, 2,488 | 0, 0, 0 |
| &emsp;CPU for a shipment, µs | 228, 232, 234 | 210, 216, 214 |
| &emsp;resident memory of a node, MB | 719, 750, 837 | 831, 842, 803 |

| 3,000 a second, slowed | before | after, without the recycled frames |
|---|---|---|
| worst p99, ms | 272, 364, 887 | 53, 51, 72 |
| refused | 1,095, 2,445, 3,328 | 0, 0, 0 |
| resident memory of a node, MB | 472, 526, 745 | 615, 615, 586 |

Each such run includes the first comparison, which is the largest, so long runs gain less. The heap's goal was measured alone by setting `GOGC=100`, which turns it off:
the p99 was 64, 80 and 88 ms without it, and 47, 72 and 60 with it.

Two clusters that share the same cores repeat their CPU time to within 1%. At 2,500 a second each:

| for each shipment | before | after |
|---|---|---|
| bytes allocated | 72 KB | 48 KB |
| objects allocated | 378 | 386 |
| bytes between nodes | 8.4 KB | 6.4 KB |
| CPU, µs | 419 | 413 |

The later build there also has a new mesh and more features. The compiler's new profile alone gained under 1%. `a6d0479` had cost 3% more than `734c611`, the last commit that was measured on separate machines.
The later build costs 5 to 6% more than that commit over a short run, and 1% more over 18 s of samples from the middle of one. Applying commands is a tenth dearer, with no single cause.

## What did not help

- **Frequent small collections** (`GOGC=30`, with memory given back lazily) shorten each sweep. The p99 was 46, 44 and 68 ms, against 44, 40 and 35.
- **Two threads instead of three,** so that fewer idle ones join the marking: 49, 38 and 60 ms in the same series.
- **A bound of 4,096 rows waiting to be ordered** (`f34ee19`) also shortened the start of a checkpoint. But followers then ordered timers that were about to be deleted, for 1.5% of a node.
- **Holding the highest goal for a minute, and then dropping to the present need** (`f34ee19`). After a bulk load, sweeps took 40 ms. The drop went too far, and the heap grew again.

## What is left

- **The number of objects has not fallen.** No site makes more than a tenth of them, and most are decoded messages and callbacks.
- **A collection still takes the core for 20 to 30 ms,** now every 5 s or so, and two thirds of that is the sweep. Go believes that it has three cores, so its sweeper never gives way.
- **An audit** still runs a tenth of a second's entries in one piece.
- **The arenas** are a sixth of the garbage. Recycling them would break the promise that a value stays valid until its row is written.
