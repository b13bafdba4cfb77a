# Views: an index that only says where to look

Date: 2027-01-01
Status: current, and extended by [searches that would mislead](2027-01-01-searches-that-would-mislead.md)

## Problem

Searches and counts over millions of instances must answer within 200 ms, never go backwards across
failovers and splits, and take no memory for each instance. A whole shipment costs about 400 µs on its three
replicas together, and the views may add a tenth to that: about 13 µs on each replica, for five steps.

## What a reader sees comes from the journal

The first view had a row for each instance, with all that a reader is shown, and wrote it again at every step.
Now the index has only what filters need, about 17 bytes an instance, and each item is folded from its journal
when it is shown. A search first has the index take in all that was committed when it came, which is at most a
quarter of a second's steps. So every answer is linearizable for its shard, and "never less than before" needs no
rule for a new leader, a move or a split. With that wait taken out, the simulation failed on 19 of 20 seeds.

## Pages or postings

Both were built over the same store (`f1953ca` has both).

- **Postings:** a row for each instance, and one for each term that is true of it.
- **Pages:** the entries of 64 consecutive blocks of keys share a row. A bitmap for each term says which pages have it.

Both keep a counter for each term. The benchmarks of `internal/view/index` take 625 updates at a time and checkpoint after 60
batches, on a real disk, with `GOGC=400` and `GOMAXPROCS=2`. CPU is the whole process's, compactions included. The machine's load
was 33 to 76 on 22 cores. Every run is shown.

| for one replica | pages | postings |
|---|---|---|
| a shipment whose steps are seconds apart, CPU µs | 2.0, 1.9, 1.9 | 13.0, 13.9, 12.6 |
| the store after 750,000 of those, MB | 13, 13, 13 | 37, 28, 44 |
| a step of one of 500,000 residents, CPU µs | 9.6, 8.7, 9.1 | 22.6, 23.2, 23.5 |
| a step of one of 5 million residents, CPU µs | 26.2, 27.3 | 41.0, 41.8 |
| the first 100 of a term that 1 in 5,000 has, µs | 416, 406 | 27, 27 |

Postings would use up the whole allowance. Pages win because instances of one age take their steps together, and they still
win for cold steps, where a whole page is rewritten for one entry. They read 15 times slower, which folding 100 journals hides.
A cold step on a large shard does cost 27 µs on each replica, and the main job does not show that.

Keeping short-lived instances out of the index was not built. Counts would need a second path for them, to save part of 2 µs.

## On a cluster

All of these ran on 22 cores that other builds, simulations and clusters kept at a load of 50 to 140, so the latencies are far worse
than on a quiet machine. No score was searched for.

**Cost.** Three clusters of 3 nodes side by side, each with 1,500 shipments a second for 35 s, three times:

| | CPU µs a shipment | p99 ms |
|---|---|---|
| before (`dfb9ea5`) | 994, 1,194, 1,075 | 138, 91, 140 |
| with the index (`5a82966`) | 1,002, 1,211, 1,075 | 133, 92, 118 |
| with the index paused | 985, 1,190, 1,060 | 161, 90, 121 |

Four clusters side by side with 3,000 a second, the first of them under the profiler:

| | completed a second | CPU µs a shipment | p99 ms |
|---|---|---|---|
| views on | 2,940, 2,990, 2,982 | 512, 523, 504 | 400, 153, 215 |
| views paused | 2,944, 2,998, 2,986 | 503, 524, 501 | 421, 169, 215 |
| exporter killed after 4 s | 2,961, 2,986, 2,990 | 502, 525, 502 | 363, 162, 240 |
| exporter at work | 2,879, 2,988, 2,960 | 565, 571, 557 | 430, 190, 339 |

In one node's profile the index took 2.6% of the CPU, and the two reads of each shipment's view 1.9%. The p99s differ by more than a tenth
in both directions, also between a cluster whose exporter is dead and one that never had any, which do the same work. So on this machine
they settle nothing. One exporter with four workers stored 2.6 to 2.7 million events in each run.

**Searches.** 12 nodes with 48 shards and 2 million shipments with small variables: 85% wait for customs, 15% for a timer, and 200 have an
incident. Up to 2,000 more started each second meanwhile. Each row is 300 requests through random nodes, for pages of 100.

| p50 / p99, ms | a whole page from each shard (load 78 to 136) | a share from each (load 52 to 58) |
|---|---|---|
| counts by element | 23 / 70 | 13 / 24 |
| timers by hour | 25 / 63 | 14 / 52 |
| process and state, newest first | 24 / 58 | 20 / 86 |
| process and element | 43 / 104 | 17 / 43 |
| with an incident | 33 / 126 | 15 / 25 |
| a state that none has | 29 / 85 | 12 / 43 |
| started after a time | 46 / 122 | 43 / 95 |
| process and business id | 21 / 78 | 8 / 19 |
| a variable's value that 1 in 200 has (20 requests) | 1,580 / 1,697 | 178 / 250 |
| process and element, while all 144 replicas rebuild (41 and 52 requests) | 113 / 734 | 33 / 436 |

The rebuilds took 9.5 and 5.5 s. A node's mean resident memory at each half million was 294, 343, 352 and 338 MB in the first run, and
282, 387, 469 and 410 MB in the second.

## What failed

- **A whole page from each shard** folds 48 times the journals that are shown, and far more under a filter that the index cannot answer.
  Each shard now gives twice its share and 8 more, and all are asked again if that leaves the page short.
- **Variables are not indexed.** A value that no instance has means folding them all. The shards stop after 1.5 s, and the
  reply is an empty page with a cursor.

## The feed has no rows

It joins the commit order with the journals as it is read, so a consumer that stalls leaves nothing behind, and there is nothing to bound.
The price is paid by those who read: about 50 µs a shipment on the leaders, above. A cursor names slots and a place in the commit order,
which both halves of a split keep unchanged. The shard that gets it answers for the slots that it still has, and returns a second cursor
for the others. The very first cursor is just the one for all slots.
