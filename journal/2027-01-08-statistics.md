# Durations by element, and instances by their ends

Date: 2027-01-08
Status: current

## The problem

In a trial of the product, the 95th percentile of a step for each port needed PostgreSQL and self-joins, and asking for the ten
instances that ended last got 413 with 9,000 stored. Both had to be answered by the views, for under 3% of a shipment's cost.

An entry of the index can be computed again at any time. A sum must get each step exactly once.

## Statistics

These were weighed on paper, and only the last was built.

| option | why not |
|---|---|
| Sums in the replicated rows | They would be on the write path, and a split could not divide them. |
| Counting an instance when it ends | A shipment lives for nine days, so today's delay at customs would show next week. |
| Replaying the journals that the commit order names | A replay takes about 8 µs, for each of five steps on each of three replicas. |
| Sums for each range of keys, made again when that changes | Residents change all over the shard, so a query would replay most of it. |
| **The fold notes what ends, and the view adds those notes up** | Chosen. A step and its replay run the same code. Followers get the notes with the index delta. |

**A run's start** is a field of its token, which every load sets as it folds. Snapshots lack it, and adding it would have changed stored rows
without helping those of the last release. So such a note names the version, and the view looks its time up later.

**Nothing is subtracted.** A run that ended within the retention belongs to an instance that is still kept. Keeping exactly those hours makes
the sums a function of the journals, and deleting a journal costs them nothing. The price is that there is no history beyond the retention.
Erasure breaks the rule, and the values of variables may be personal. Subtracting would need the journal while it is being deleted, on the write path.
So an erasure begins a recount at one slice for each quarter of a second, which is about 1% of a core.

**After a split** both halves count anew, at 8 µs an instance (`BenchmarkAWeekOfStatistics`), and are missing from statistics meanwhile.

**Values.** The first 256 of an hour get rows. A sketch of heavy hitters would keep the busiest instead, but its figures would be estimates
even for 200 ports. An answer keeps the first 2,200 groups *in the order of their names*, because only then does every shard keep the same ones.
The rest is the total less the groups, so it needs no rows.

Reading a week from one shard's disk takes 2.2 ms by element, 1.8 ms for one value and 20 ms by 200 values, in the same benchmark.

**Signals** use the same notes, with a row for each signal and page of the index. An instance's state has no past signals, so no term could stand for them.

## Ends

The least and greatest end of each page would have been smaller, but where lifetimes differ by days, nearly every page straddles any cursor.
So there is a row for each page and each tick in which one of its instances ended.

| a page of 100 that ended before some time; three nodes on a busy machine | p50 / p99, ms |
|---|---|
| Ticks of a second, with all candidates of a page in the heap; 400,000 instances | 55 / 267 |
| Only the next candidate of each page in the heap | 63 / 170 |
| Ticks of 0.1 s, and pages read outright once that is cheaper; a million instances | 12 / 33 |

The heap was the wrong suspect. A read is paced by its estimated cost, and a second's ends lay on about 2,000 pages.

Sorting at the gateway promises that an item comes once even if its values change between pages. A bare place in the order of ends cannot,
for an instance that ends meanwhile. So a filter that admits live instances is still sorted at the gateway while it has at most 5,000 matches.
Above that, such an instance was at first missed, and the manual only warned of it. The cursor now has the position of each shard's first answer, and an instance that
ends later keeps its place among the live ones. One time for all shards would be smaller, but a lagging view or clock would put an end behind it. Answering every page as of that
position would cost more with each page, and would break the promise that no answer reflects less than an earlier one.

The random test found one fault: a search that was cut short just after its last ended instance gave a cursor before those that it had returned.

## Cost

`5d4ad3f5` and `f627deb0` ran at the same time on one quiet machine, and changed cores after each pair. The command was
`millrace bench shipments --rate 7000 --duration 15s --residents 20000 --nodes 3`. The two parts were not measured apart, and a shipment has no indexed variable.

| | before | after |
|---|---|---|
| CPU µs a shipment | 392, 380, 389, 370, 386, 361 | 398, 381, 392, 371, 386, 370 |
| p99, ms | 70, 59, 67, 43, 61, 38 | 73, 53, 66, 41, 58, 41 |
| KB written a shipment | 8.4, 9.0, 8.8, 9.9, 8.5, 10.0 | 8.7, 9.2, 8.7, 10.0, 8.6, 9.5 |

With four million instances on twelve nodes (`BenchmarkHistory`), no node's memory passed 958 MiB.

## A recount that never ended

An independent check found shards that stayed missing from statistics after a split. A slice's budget of bytes began before it listed its next 256
instances, and that scan is charged for their rows. With journals of over 1 KB, the budget was gone before the first was counted. All the tests had had smaller ones.
