# Where a season's time goes

Date: 2027-01-10
Status: current. It continues [the season](2027-01-10-season.md) and [segments](2027-01-10-segments.md).

## The problem

`bench season` reached its limits at 500 shipments a second for each core, and the goal is 2,000. No profile of three nodes had been taken.

## Where the time goes

Three one-core nodes ran the fixed settings at 1,500 and at 1,000 a second, and were profiled in the seventh or eighth generation. The machine was an EPYC with a load of 70 to 120, whose
host took up to a third of each core. **Both runs were overloaded, so only the shares and the counts hold.** Each sample is counted once, under the first row that fits it.
The last column is a run after the changes, except the last of them, with `--wait 15s --residents 300000 --rate 1300`. It was not overloaded, so it compares only roughly.

| | at 1,500 | at 1,000 | after, and smaller |
|---|---|---|---|
| allocation and the collector | 21% | 16% | 9% |
| compaction, which was falling behind in the first two | 9% | 11% | 12% |
| checkpoints | 7% | 6% | 8% |
| followers that read ahead | 4% | 3% | 1% |
| the view's index, with its reads | 5% | 5% | 4% |
| paged filters | 2% | 3% | 0% |
| other point reads | 16% | 17% | 16% |
| scans | 5% | 4% | 5% |
| segments and sweeps, without their reads | 3% | 3% | 5% |
| steps, reads and write sets, without the above | 11% | 12% | 15% |
| the log, Raft, the mesh, the gateway and the scheduler | 19% | 22% | 25% |

For each shipment, the three nodes together made about 26 read calls, got 25 KB from the disk and wrote 24 KB. Checkpoints had 5.3 KB on each replica, of which 2.9 were the journal, which is written whole after
each of four steps, and 0.9 were pages of the view. Each node allocated 45 KB for each shipment of the cluster, and collected two to five times a second.

**What waits.** A write spent half of its time with the leader's apply loop, and a quarter to a third in the queue before the log. In the smaller run that loop waited for the disk for about a tenth of the time.
**The p99 limits the score, and CPU time is close behind.** In the runs below it passes 100 ms when the nodes are about three quarters busy, and half as much load again makes them collapse.

**The floor of this design** is about twice the main job, by calculation. It is that job's 257 µs, 25 for reading the journal, 110 for twelve cold reads of which seven need the disk, and 105 for writing a
journal four times and merging it once on three replicas. That is 500 µs, so **65% of the main job is out of its reach.**

## The changes

No change was timed by itself, since the machine could not show a difference of a few percent. The table has the share that each one's target had in the profiles above.

| change | target |
|---|---|
| A range of the change log ends after 512 changes, and its instances are asked of the disk together. | One entry looked up 10 s of changes, one after another. That is about 12,000 look-ups, which the meter counts as 0.2 µs each. In one overloaded period of 40 s, the loop waited 6 s for the table of instances. |
| Followers read ahead only for a burst. | 3 to 4%. A row that only the disk has reaches them whole, so they never used what they had read. |
| Filters stay in memory by their uses for each byte, across a node's stores. | 200,000 of a node's 520,000 read calls. Followers' stray reads had filled the budget, and a store could evict only its own filters, deepest first, which were those that every start needs. |
| A read that may not wait keeps its result, also if the row is absent. | `Store.Expect` was 6%, and the read was then made again. |
| Reading ahead asks for all 32 rows before it waits for one. | Each wait hands the only thread over. |
| A row is taken from its block without an iterator. | 2.6%, and 4% of the allocation |
| Files stay open while reads go on. | 1.1%. All were closed every second and at each checkpoint. |
| Compactions and scrubs read 64 KiB at a time. | System calls were a fifth of compaction. |
| Only tables with many misses for their size get a summary. | 1.4%. Reads that found their row had counted too. |
| A deletion reaches the view as such. | Every replica looked the instance up, and so read its tombstone from the disk. |

## What they gave together

Five clusters ran `millrace bench season --rate N` side by side on an EPYC of 32 threads that had nothing else to do, and shared its disk. The builds were `f58ba7fd` and `78a74333`, without a profile for the compiler.
Each row is one run. A time limit ended the runs after their judged generations, so **their last checks are missing.** No answer was wrong until then.

| | offered a second | µs a shipment | p99 of the judged generations, ms | starts refused | latest expiry | read calls | KB written |
|---|---|---|---|---|---|---|---|
| after | 900 | 2,327 | 64, 67, 70 | 0 | 1.6 s | 31 | 51 |
| before | 1,200 | 2,050 | 273, 339, 547 | 1,748 | 3.9 s | 45 | 36 |
| after | 1,200 | 1,910 | 93, 107, 117 | 177 | 1.8 s | 27 | 41 |
| before | 1,500 | 1,786 | 412, 1,136, 735 | 15,042 | 6.1 s | 44 | 32 |
| after | 1,500 | 1,686 | 131, 135, 198 | 0 | 3.1 s | 27 | 33 |

**So the score is between 300 and 400 a core, and the goal is missed by far.** The 500 that the manual gave had never kept the limits. The old build was not run at 900.
A cost at such rates includes the small batches that a node makes while it has time to spare. The stores were still growing, and had 9.6 to 11.7 GiB.

An earlier round of that kind came before the change to the view. At 1,800 a second the old build collapsed in the sixth generation, and the new one in the eighth, after using all of its cores in the seventh. It collapsed at 2,700 and 3,600 too.

These ran in three pairs, each pair at once on the same four cores of the busy machine:

| | before | after |
|---|---|---|
| `bench shipments --rate 2500 --duration 45s --residents 60000`, µs a shipment | 556, 547, 541 | 549, 539, 541 |
| `BenchmarkSeason`, µs a shipment | 580, 530, 625 | 575, 524, 615 |
| its read calls | 15.3, 17.6, 14.9 | 9.1 in each |
| its slowest entry in a thousand, ms | 222, 211, 265 | 68, 56, 93 |
| its KB allocated | 63 to 64 | 66 to 67 |

## What lost

`BenchmarkSeason` in `shard` is one leader's shard and store at a simulated 1,000 shipments a second, with 1.1 million residents. It takes three minutes, and has no followers, no view and no reading ahead. Compaction is 23% of its time, and every replica pays that.
These are single runs, three at a time. Their CPU times varied by more than the settings could explain, so only the bytes are given.

| setting | KB compacted for a shipment | of which journals |
|---|---|---|
| as it is: 8 checkpoints at a time, and levels that grow fourfold | 21.3 | 13.7 |
| levels that grow eightfold | 19.7 | 11.8 |
| a base level of 96 MiB, and no compactions of three levels | 21.8 | 12.2 |
| 20 checkpoints at a time | 17.6 | 11.1 |
| the same, eightfold, and none for dense tombstones | 16.2 | 10.8 |
| the same with 32 at a time | 16.9 | 11.1 |

The best would save about 3% of a node, and the slowest entries took a third longer with a deep level 0. None was kept. Pebble pushes down the file that overlaps least, which is that of the newest
instances. So each later version of a journal follows it through all the levels.

**Asking about a kept id 10 s after its instance is due to go** is the commit "Try asking about a kept id ten seconds after its instance is due to go". Today the question races with that sweep, and is repeated each second while the other shard is behind. But the
id would then outlast its instance, which `TestAnIDIsRememberedForAsLongAsItsInstanceIsKept` rules out, and the gain was not measured.

## Wrong guesses

- **That stalls set the score, with CPU time to spare.** We expected the trim alone to double it. The p99 fell to a quarter or a third, but the nodes were nearly full.
- **That one cost was left to remove.** No row of the first table that belongs to a season is over a sixth.

## What stands in the way

- **The number of rows.** A shipment makes about 40 point reads on its leader, and 12 of those only trim its six changes. A bitmap of the kept instances by age would answer these, but needs a conversion and a rule for splits.
- **The journal is written four times, and compacted five times as often.** Only a store that keeps young instances apart from old ones would change that.
- **A step of a resident rewrites a page of the view** on all three replicas, after reading it from the disk on the apply loop.
- **Ends and expiry are at least a third of the cost:** that is what the fifth to seventh generations added at 1,800 a second. With a retention below a minute, as here, an instance's request ids are also filed when it expires, and found again by a scan.
- **Overload does not end.** Beside [the starts that stay refused](bugs/2027-01-10-starts-stay-refused.md), leaders took their own load for a slow machine in both profiled runs, and one node ended up with all the leads.
