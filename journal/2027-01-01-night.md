# A benchmark of the peak night

Date: 2027-01-01

Status: built, and rehearsed on one machine. [night.md](../docs/benchmarks.md#the-peak-night) says how to use it.

## The problem

The night needs 80 million residents on hundreds of machines, which are paid for by the minute. The benchmark could already run several generators in step, but not at that size:

- Every run loaded its own residents and kept eight bytes for each, so a second search meant a second load.
- The check read the view of every resident, and `verify` listed every instance and followed the whole change feed.
- Nothing could happen between loading and measuring, so nodes on other machines could not be restarted.
- A generator kept sending to a node that had lost power, and each such request took 10 s.
- The first generator read every node's metrics after the clock had started. One earlier run blamed a p99 of 1,465 ms on a generator that began late.

## Decisions

**A population has a name and no file.** A later run needs the residents' keys. A file of keys on each generator's machine would tie the run to those machines and to their number. Instead, all that
a resident was sent follows from the name, and a repeat of its start gives the key. A repeat would hide a loss by starting the resident again, so the check requires that its journal began before the run did.
The price is one repeated start for each journal that is read. The residents that are not read are covered by the cluster's counts, which cost the same at any size.

**The due time is chosen late, and spare nights are cheap.** A timer's due time is part of its start. We considered three ways to keep the wait between loading and the night short, and built the last.

| option | why not |
|---|---|
| Load the timers last. | They would lie together on the disk, which makes the storm easier. |
| Load them with a far time, and move them afterwards. | The move rewrites every one of them, with the same effect. |
| Time the first fifth of the residents, and scatter the timers among the rest. | The rest must be allowed some slack, which is idle time. |

The slack was 1.4 at first, which left 100 s idle after a load of 328 s. Over 5 million residents the rate did not fall: the first fifth went at 15,900 a second and the whole at 15,800. In a smaller load it fell from
about 21,000 to 19,500. The slack is now 1.25. A spare night adds 3% to the load, so missing the first one need not cost a second load.

**Loading backs off as a whole.** Starts are spread by a hash, so in a closed loop all callers end up waiting for the slowest shard. With 200,000 callers, one of them would wait longer than
the 2 minutes after which a run gives up. This follows from the numbers and was not seen. Loading therefore pauses while more than a few hundred refused starts are waiting, and gives up only if no start at all gets through.

A load that was killed and run again left 229 of 22,500 residents short of their timers. Their jobs had been completed, but the worker had died before it sent their messages. A load that finds shipments in the
cluster now repeats those messages if the counts call for it.

A generator spent 19 to 49 µs of CPU on a resident in five loads. On one core it loaded up to 36,000 a second, which was all that three nodes took. It was not measured on eight cores. Its calls wait on one of 64 contexts, and unmeasured requests
skip the meter, so that neither lock is shared by all cores.

**The failover is observed, not assumed.** A loss of power that is ordered from outside may come late. The generators check their nodes' health, which they need anyway to avoid a silent node, and the failover begins at the last
answer of the node that was lost nearest to the due time. A night in which no node was lost is not within the limits. The weakness is that those 5 s also hold most of the storm, on the shards that lost nothing too. The p99 of the
whole night and of each second are therefore reported beside it.

**`verify` filters in the server.** Following the feed of a few shards only would have left the feed's rules unchecked for most of its instances. So the feed now takes a prefix of the process id and a position to begin at. It tells an instance's
process from the search index, which spares it the journal. The rules are unchanged, and [verify.md](../internal/tools/verify/README.md#beside-other-work) says what the audit can no longer see.

## What the rehearsals found

All ran on three cores of a busy machine, with the generator on a fourth. None had a wrong answer. The sizes are for each node.

| nodes | residents | timers | shipments a second | the loss | latest timer, s | last delivery, s | p99 outside the failover, ms |
|---|---|---|---|---|---|---|---|
| 3 | 20,000 | 5,000 | 167 | killed | 1.3 | 1.4 | 34 |
| 20, on four cores | 5,000 | 1,000 | 10 | killed | 1.9 | 1.9 | 146 |
| 6, during a build on their cores | 200,000 | 5,000 | 100 | paused | 2.8 | 4.1 | **408** |
| 6 | 200,000 | 5,000 | 100 | killed | 3.5 | 2.9 | within 250 |
| 6, twice, with `verify` beside them | 200,000 | 5,000 | 25 | paused, then rebooted | 2.1, 2.1 | 1.6, 1.8 | 98, 110 |
| 3 | 800,000 | 41,667 | 208 | killed | **9.5** | **7.9** | **295** |
| 3 | 1,666,667 | 41,667 | 208 | killed | **32.4** | **25.1** | **13,042** |
| 3 | 1,666,667 | 41,667 | 208 | killed | **13.4** | **11.2** | **2,245** |
| 3 | 1,666,667 | 41,667 | 208 | none | 4.6 | 3.8 | **729** |

`verify` found every promise kept in the second of its runs. In the first, our script failed to restart the lost node, which `verify` reported, and all else held.

The last four have the share of the night that each of 48 nodes would get, apart from the residents in the first of them. It is too much for two reasons. After the loss, one node leads two shards, and its core was 94% busy. And each cold timer or delivery
waits for its own read from the disk on the apply loop: all five goroutine dumps taken in the run of 13.4 s showed that read. Reading the instances ahead, when the timer forecast sees the storm, has not been tried.

**A restarted node does not stay cold.** Its scrub reads the whole store through the page cache, at full speed for 6 s and then at 32 MiB/s. Two nodes with about 6 GB each had read 5.0 and 6.2 GB by the due time. A store
that fits into memory is therefore back in the page cache before the storm, although not in the node's own caches.
