# Cheaper reads in a season

Date: 2027-01-10
Status: current. It continues [the cost of a season](2027-01-10-cost-of-a-season.md).

## The problem

`bench season` keeps its limits at 300 to 400 shipments a second for each core, and the goal is 800. A study of `7db3989f` found no single
change that doubles it, and estimated that six together give 1.5 times. **The goal is missed.** What follows saves reads, and about a tenth of a leader's time in one run. On three nodes the gain is within the noise.

## Where the time went

Three one-core nodes of `4aaf1baa` ran 1,300 a second with 250,000 residents each, on a crowded EPYC. They were profiled in the eighth and ninth generations, at 2,000 µs a shipment.
The study's figures are from 1,200 a second and 450,000 residents.

| | share | the study, µs of 1,778 |
|---|---|---|
| Rounds: mesh, sockets, log, gateway, scheduler | about 27% | 549 |
| Running entries | 28%, of which sweeps are 9 and the trim 3 | 468 |
| Compaction | 11% | 194 |
| Reading ahead | 7% | 147 |
| Checkpoints | 7%, of which the search for garbage is 1.6 | 120 |
| Reads | 5% | 87 |
| Collector | 5%, and allocation 7 across the other rows | 55 |
| View | 2.5% | 48 |

Across those rows, point reads took 16.5% and scans 4%. Outside the kernel, the dearest functions all wait for memory, and none has over 5%.

## Method

Times on that machine vary by more than any change here. So `BenchmarkSeason` moved to `shardhost`, where it runs a whole leader by a simulated clock, and counts what
that asks of its files. A temporary patch added counts for each table. One run takes five minutes. It has one shard, so its envelopes cross no network.

## The changes

The counts are for one shipment on its leader. The first three columns had 500,000 residents, and the last 1.1 million.

| | before | with scanners and the bitmap | and all the rest |
|---|---|---|---|
| Look-ups on the disk by the apply loop | 28.4 | 19.0 | 16.5 |
| of which for instances and locators | 19.3 | 9.0 | 6.2 |
| Blocks read for single rows | 10.5 | 9.2 | 9.3 |
| Seeks | 1.8 | 0.5 | 0.4 |
| Reads that waited for the disk unannounced | 0.14 | 0.046 | 0.035 |
| Rows and tombstones written | 17.2 and 7.6 | 17.5 and 7.7 | 17.5 and 7.7 |
| µs, side by side on the crowded machine | 1,128 | 1,013 | not comparable |

| change | its own gain, or its target in the profile above |
|---|---|
| **A scanner remembers the rows that it has passed,** and a table has up to four. | Seeks for timers fell from 0.38 to none, and for sweeps from 0.40 to 0.18. Those for auxiliary rows fell from 1.0 to 0.2, since one seek covers the gap up to the next row. |
| **A bitmap of the kept instances** answers the trim, and the question about an id whose instance is gone. | 10 look-ups and 1.2 blocks. It writes 0.2 rows of 70 bytes. |
| An instance whose locator is at hand is not looked for among the live ones. | 2.8 look-ups, each of which found a tombstone |
| A row that was read ahead and found absent is remembered. `Peek` ends the way to an instance at its row. | Not counted apart |
| The question about an id comes a second after its instance is due to go. | It raced with that sweep, and was then repeated. One shard cannot show this, so it is not measured. |
| A checkpoint samples one tombstone of a run, and not four, after a run of small rows. | 0.9% |
| Sixteen segments stay unpacked, and not four. | 1.1% |
| A batch of sweeps takes rows by their items. | By calculation, it had scanned up to ten times the rows that it worked off. |

The bitmap needs no conversion. It covers the blocks from `Meta.bitmap_from` on, and older instances are looked up as before. A merge of two shards, which is not built,
would have to begin it anew, since their blocks collide. The main job pays one read and one write of a hot row of 64 bytes for each start.

## On three nodes

`914136b3` and `e6a2405a` ran alternately on a quiet machine, three times each. Each run had two clusters on one disk, with `--wait 12s --residents 30000`, and was ended after its ninth generation, so **its last checks are missing.**
That is far smaller than a real season, and too short for most of the trim. The figures are of the ninth generation, and no start was refused.

| | before | after |
|---|---|---|
| µs a shipment at 1,800 a second | 1,296, 1,204, 1,284 | 1,190, 1,216, 1,236 |
| p99, ms | 89, 67, 79 | 53, 61, 79 |
| µs a shipment at 2,400 a second | 1,075, 1,012, 1,083 | 980, 986, 997 |
| p99, ms | 122, 95, 130 | 79, 78, 143 |
| µs for the main job, at 8,000 a second for 15 s | 396, 321, 326 | 323, 315, 323 |

The eighth generation at 2,400 took 1,079, 979 and 1,006 µs before, and 977, 980 and 1,008 after. The first run before was slow throughout. So the gain is between nothing and 8%. No season of full size was run.

## What lost

**Merging 20 checkpoints at once on small nodes,** with the usual base level, is the commit `b198bc99`. The study's patch had the first half of that. These are KB compacted for a shipment, in single runs:

| | 500,000 residents | 1.1 million |
|---|---|---|
| As it is | 16.7 | 18.3 |
| 20 at once | 14.7 | |
| and a base level of 256 MiB | | 20.1 |
| and levels that grow eightfold | | 19.4 |
| 20 at once, a base of 160 or 256 MiB, and no compactions for dense tombstones | 13.0 | 19.6 |

Journals fell from 11.2 to 7.0 KB at full size, but the other tables rose by more. They may still have been merging what the loading left, which five generations cannot tell. Level 0 was
twice as deep, and the CPU time was 7 to 8% higher. On a quiet machine, all three runs of that commit also had stalls of 0.6 to 8 s about a minute in, when those merges were due. One of three runs without it had a stall of 1.6 s, and five clusters shared one disk, so that is only a suspicion.

**A longest batch interval of 9 ms, and not 20,** changed neither the p99 nor the cost at 2,400 a second, in three runs side by side on a quiet machine.

**The rest of the study's six were not built.**

- *Windows for the timers and the sweeps* read 128 rows ahead, whatever tombstones lay there. Scanners serve every table, and read nothing extra.
- *Level 0 without compression.* Pebble puts most files of the main job straight into the last level, where they would stay uncompressed.
- *A flag for auxiliary rows* would save the last 0.2 seeks.
- *Deltas for the view's pages.* A step needs the former entry for the counts and the bitmaps, so the page is read anyway. Pages are 3% of the compacted bytes.
- *Fewer rows for a message's id.* It has one row and two questions. Without the second, it could be forgotten while its instance is still kept.
- *Waiting journals in segments* would touch splits, erasure and backups, for at most 6% by the study's own bound.

## What bounds the rate

A write that took over 60 ms spent 45 to 60 of them between its commit and its answer, 15 to 20 on the commit, and under 10 each in the mesh and the queue. That held at 1,800 and 2,400 a second on a quiet machine, with waits of 9 s and 70,000 residents a node. Five clusters shared its disk, and timers that short are not read ahead.

- **The apply loop shares one thread with all else.** At 1,200 a second on the crowded machine, a node's three loops waited for the disk for 8% of the time together. A quarter of that was for pages of the view, and the rest had twenty causes. Starting an entry's
  reads while it is replicated would hide about a quarter more. We infer that a slow write mostly waits for the core.
- **Capacity ends with the memory.** In the runs that collapsed at 3,000 a second, a node of 256 MiB went from two collections a second to between five and nine.
- **A shipment costs about 1,000 µs at 2,400 a second,** which is 80% of the cores, with small stores. The p99 passes 100 ms about there. So 800 a core needs that cost at full size, where the study found about 1,500 at 1,600 a second.
  A journal is still written whole four times and compacted five times as often, and only a store that keeps young instances apart from old ones would change that.
