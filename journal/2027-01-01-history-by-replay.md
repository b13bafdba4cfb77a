# Finding what has ended

Date: 2027-01-01
Status: current

## The problem

Programs written for Camunda search for completed tasks, resolved incidents and the elements that an instance has passed, and they sort by many
fields. We refused all of that. No search may slow writes.

## Replay instead of an index

An index of ended items would add rows to nearly every step, on every replica. That was weighed on paper only. The journal already has
the facts, so a search folds it into a new instance while a recorder notes each item. The fold is the one that the engine uses, so there is no second reading of the events to keep in step.

The index still narrows the candidates. A model tells which items its instances can have had, except for incidents and for the elements of an earlier version.
So an instance that has had an incident or a migration gets one more term, `Irregular`. Other instances get none.

A replay cannot be divided, so it is bounded by 50,000 events and 4 MiB, and charged to the readers' share of the shard. An answer names the instances that were too long.

The price is that a search without a state reads the journal of every candidate, ended ones included. A rare match among millions of instances takes many pages.

## Sorting

Shards return items in one order. For any other, the node that was asked gathers all the matches and sorts them, up to 5,000. Beyond that it refuses, because a sorted
part would look like the true first page. The cursor holds the last item's values, so paging does not shift when other items come and go.

## What a shipment costs

The machine was too busy for timing, so Cachegrind counted the instructions of `BenchmarkShipment` in `internal/shard`, as the difference between 20 and 220 batches.
Each figure is one run, on the commits just before and after a change. They cover a replica's applying of the log, and not the gateway, Raft or the view.

| change | instructions for a shipment, before | after |
|---|---|---|
| listeners, ad-hoc subprocesses and conditional events | 191,700 | 194,100 |
| what has ended, tags and runtime instructions | 198,900 | 198,800 |
| correlation and forms | 197,400 | 196,400 |
