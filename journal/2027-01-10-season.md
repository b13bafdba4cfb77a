# A season: real waits, expiry and cold steps

## The problem

The main job's shipments live for 5 s, so they are never read from the disk and never deleted. A study of `a46fcb10` with waits of 40 s
and a short retention found that three nodes which score 9,300 a second carried about 2,650, with a p99 over 450 ms.

## The benchmark

These settings of `millrace bench season` were fixed before any tuning.

| setting | value | why |
|---|---|---|
| each of the four waits | 40 s | A checkpoint comes every 15 s, and carries young rows for up to two more. |
| retention, dedup window, time to live | 40 s each | Whatever expires is on the disk by then, and a trial stays under ten minutes. |
| judged | from 280 s on | The shipments of the first two periods of 40 s have expired by then. |
| memory | 256 MiB a core | It is the least that a node takes. With 2 GiB, ten times the memory would take most of an hour to load, and a cache could hold 40 s of rows, which no customer's waits allow. |
| residents | 1,100,000 a node | With three replicas that is ten times the memory. |
| messages to residents | one in five | The shipment stays behind in the resident's place, so the population and the work for each shipment stay level. Old files get deletions at random places. |
| residents' timers | 15% of them, due evenly over an hour | They must be set while loading, so their rate cannot follow the offered one. It is about 140 a second. |
| page cache | dropped every 40 s | A test machine has room for all the stores. |
| checks | every journal, a second after its end | This is part of the cost, which the main job's audit is not. |
| expiry | at most 5 s late | Otherwise an engine would gain by not sweeping. |

## Method

Unless a table says otherwise, a run had one node on one core with 256 MiB, and 3.3 million residents in 2.6 GB. So it did a leader's work for all
shipments, and no follower's. Its files stayed in the page cache. The machine was an EPYC whose 32 threads had a load of 70 to 140, and
a sync took 4 to 7 ms. **Every figure from a node is one run,** and the same build varies by 20% there. Shares of a profile say more than times.

## The floor

A shipment cannot avoid about twelve cold reads. Its job's result needs one, its message two, its timers two, its views two, the check one, and
expiry four. One `pread` of a block of 4 KiB with its checksum and decompression takes about 3 µs, by calculation. So the floor is 36 µs and
twelve calls, or less where neighbours share a block. The rows themselves are 1 KB, but no disk gives less than a page.

## What each change gave

| change | before | after | how measured |
|---|---|---|---|
| The change log's trim goes by a sample | all starts refused from the second generation on | none refused there, and 321 µs | 2,000 a second. The machine ran short of memory during the first run, but it had counted 2.3 million look-ups by the trim in 40 s, against 40,000 by anything else. |
| Point reads without Pebble's iterators | 33 to 42 µs | 8.5 to 9.1 µs | A random mailbox or instance of that store, with a cache of 16 MiB and the files in the page cache |
| The same | 35.8, 40.3, 43.3 µs | 24.7, 29.0, 31.1 µs | `BenchmarkShipment/cold`, a million, in memory |
| The same | 440 µs and 107 KB | 229 µs and 38 KB | The first generation at 2,000 a second, of which the old build refused a fifth |
| `Store.Expect` for 64 rows at a time | 677 to 738 µs a row | 48 to 82 µs | The same rows, dropped from the page cache, at the lowest priority. The CPU time fell from 49 to 26 µs. |
| A table's iterator is kept between scans | 24.7, 29.0, 31.1 µs | 23.2, 27.6, 29.8 µs | `BenchmarkShipment/cold`. `Expect` came in between, and is not used there. |
| Garbage is sampled by point reads, and fewer candidates are sorted | 23.2, 27.6, 29.8 µs | 22.3, 26.8, 29.2 µs | The same |
| Blocks of 4 KiB, and of 8 KiB in the index | 22.3, 26.8, 29.2 µs | 24.0, 28.2, 30.2 µs | The same, where neighbours are read together. On two nodes side by side the cost was equal, and they read 2 to 22% fewer bytes. |
| Log segments that follow the memory | 54 MB of heap | 14 MB, by calculation | With it and `Expect`, the third generation at 2,000 a second refused 2% instead of 36 and 48%. |
| The scrub only checks checksums | 27% of all allocation | none | An allocation profile, and the code |
| Leases without pointers | 96 bytes each | 40 | The size of a map's slot |
| Filters that are paged (`26623ba0`) | 36.3, 40.6, 43.3 µs | 35.8, 40.3, 43.3 µs | `BenchmarkShipment/cold`, whose filters fit. [Its own entry](bugs/2027-01-08-filters-outgrow-memory.md) has the gain. |

`BenchmarkShipment/hot` took 11.1, 11.6 and 13.5 µs before all of these, and 11.2, 12.1 and 13.6 after them. For the main job, pairs of single nodes ran side by side at 6,000 a second for 10 s,
which is too short for a checkpoint. The point reads, the trim and the pace took it from 113, 133 and 116 µs to 114, 137 and 117. The later changes took it from 143, 116 and 108 to 143, 118 and 107.
One longer run of each at 8,000 a second, which refused starts, went from 107 to 113 and from 106 to 112. So a loss of 1 to 5% is not ruled out, and three nodes were not compared.

The scrub, the leases, the kept iterators, the smaller blocks and a shorter lead for steady timers were run on a node only together. At 1,500 a second:

| generation | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|
| without them, µs and p99 in ms | 267, 29 | 314, 254 | 351, 73 | 54% refused | all refused | all refused | |
| with them | 243, 28 | 308, 43 | 330, 61 | 498, 92 | 572, 84 | 589, 101 | 629, 340, and 4% refused |

In the eighth generation a shipment read 66 KB in 33 calls, which include the scrub's. More than half of the time in those calls went to paged filters.

## The pace of expiry

A batch has 16 sweeps, and one more for each 8 ms that the work has been due. That needs no state, unlike the study's patch, which adjusted a size
from second to second. A crowded node gets one batch of 64 at a time, and a low disk the old full speed. The pace was tested on a simulated clock, and not timed by itself on nodes.

Expiry can then lag without bound, so whatever somebody may wait for has moved to a table of tasks. We list the kinds that may lag, and not those that
may not, so a new kind is safe by default. Putting tasks under the time zero of the same table would have needed no new table, but would have hidden the lag.

## Where it stands

This is `millrace bench season --nodes 3 --rate 1500`, on four cores and without a profile for the compiler. A build shared those cores during the first three generations.

| generation | 2 | 4 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|
| µs a shipment | 616 | 928 | 1,229 | 1,330 | 1,442 | 1,474 | 1,428 |
| p99, ms | 209 | 172 | 97 | 78 | 155 | 433 | 230 |
| starts refused, of 60,000 | 0 | 0 | 0 | 0 | 0 | 1,293 | 479 |
| stores, GiB | 7.9 | 8.9 | 10.0 | 10.5 | 10.7 | 11.0 | 11.3 |

No answer was wrong, and the final check passed. It is the only run with a base level that follows the memory. Level 0 had 16 to 19 sublevels at its end, but the rate was lower too, so that change's own gain is not known.

**The goals are missed:** 2,000 a core, 65% of the main job, and a disk that levels off. The cost is level from the eighth generation on, when every kind of work has begun, but longer runs and
a node of 55 million instances for each GiB were not tried. The study's 2,650 a second are not comparable, since its nodes had eight times the memory and a twentieth of the residents, and read no journals.

No profile was taken of that run. This is the single node's eighth generation, at 629 µs, where the goal allows 500 for three replicas:

| | share |
|---|---|
| point reads, wherever they are made | 30%, of which paged filters are 5 and the search among 29 sublevels 4 |
| scans | 12%, of which 5 look for the annex of an expiring instance, which is mostly empty |
| sweeps, with their own reads and scans | 18%, and 5 of those trim the change log |
| allocation and the collector | 12% |
| compactions and checkpoints | 11%, which every replica pays |

No single cost is left that would close the gap. The next steps would be a mark in the instance that it has no annex, merging level 0 sooner while reads are many, and trimming the change log by segment.

## Wrong guesses

- **That the steps' own reads were the largest cost.** It was the change log. Its trim looked up the instance of every change, at doubling intervals for as
  long as the instance lived, so it went through all residents again and again. A customer whose instances live for less than the retention pays for two passes.
- **That the rest was reading.** On a node of 256 MiB it was memory. The live heap came within a few percent of its limit, and the collector took 25 to 38% of the core.
  The log held 54 MB whatever the budget, 80,000 leases took 12 to 24 MB, and timers that were read 10 s ahead filled the room for kept rows, so most were read twice.
- **That smaller caches would then help.** "Leave the collector room on a node with little memory" scaled them by the budget less 96 MiB. One node did no better. On three,
  checkpoints of 9 MB a store took level 0 to 54 sublevels at 2,400 a second, compaction took 29% of a core, and the fourth generation refused 28% of its starts. It was reverted.

## Not built

- **Rows that lie together.** A mailbox and its instance are on different shards, and an instance is one row already.
- **Reading an entry's rows while it is replicated.** The apply loop still waits for the disk about twice for each entry, and for the rows of starts and of sweeps that nobody has foreseen.
- **Recovery from overload.** Once a node of 256 MiB had fallen behind, it refused nearly all starts for the remaining two or three minutes, in every such run. That is mended only in part, and [its own entry](bugs/2027-01-10-starts-stay-refused.md) has the causes.
