# One time for the cluster

Date: 2027-01-10
Status: current

## Problem

Each shard had a time of its own, from its replicas' wall clocks, and converted the others' by offsets that receipts measured. Four landings added
margins, lingering replies, known clocks and leeway to that, and four wrong answers remained:
[sudden-delay-hides-clock](bugs/2027-01-09-sudden-delay-hides-clock.md), [clock-step-misplaces-old-wait](bugs/2027-01-09-clock-step-misplaces-old-wait.md),
[clocks-reorder-keys](bugs/2027-01-09-clocks-reorder-keys.md) and [long-chain-forgets-signal](bugs/2027-01-09-long-chain-forgets-signal.md).

**What no design can do.** A client writes to A and then to B, which exchange nothing. Let B's clock be behind by d, and change its links' delays by d in
opposite directions. Every node sees the same as before. So A must hold its reply for the largest d that has not been ruled out. With unbounded steps that is
for ever. With bounded drift, d grows for as long as there is no common reference.

## Options

| Option | Why not |
|---|---|
| A hybrid logical clock with a stated offset, as in CockroachDB | It orders only what frames connect, and our clients are a hidden channel. Its check lags by seconds, and cannot see through a slow link. |
| The same with reads that restart, as in YugabyteDB | A mailbox cannot restart. Waiting 500 ms instead would tax every message. |
| An interval from the time daemon, as in ClockBound | It needs good NTP. Our test machines had none, and drifted 290 ms apart in an hour. |
| Two times in each row, one for order and one for people | It is the whole answer, and would also end lasting-clock-jump. But expiries, due times and causes cross between the two all over the shard. It was not tried. |
| Spanner's commit wait, with the cluster as its own source of intervals | Chosen. |

## Decision

`transport/mesh/cluster_time.go` has the rules and the proof, and `timekeeper.go` the part of the catalog's leader. A review of the prototype showed that
the proof covered only running nodes that have an interval, with one keeper. These are the holes, and how each was closed.

| Hole | Rule | Rejected |
|---|---|---|
| A restarted cell stamped by its wall clocks. | No interval, no stamp. Any old interval stays right while it is widened, so it is saved once a second without a sync, under the boot's id. | Waiting for the catalog, which breaks P9. |
| A time daemon slews the ordinary monotonic clock. | Intervals and their round trips use the raw clock. | Using it for everything: Go has no fast path for it, and the loops read their clock far more often. |
| A timer fired 1.41 s early after all clocks were set back. | Each entry carries the offset of its shard's wall clocks. Timers fire by the earlier time, and are set by the later. | Holding back the entry's lower bound. Pauses of long runs go by that, and each would have waited 1.5 s. |
| A deposed keeper spent time twice. | Each turn narrows the interval that it noted before Raft confirmed its lead. Those moments are in order across leaders, so no lease is needed. | A lease by echoes. |
| A suspended machine has an old interval. | A leader needs a quorum's intervals. In a conflict the later one wins, unless it is over 2 s ahead of the node's wall clock. | Following the keeper's latest turn. The keeper may be the one that was suspended, and without a keeper nothing is settled. |
| The catalog stamped by wall clocks. | It goes by the cluster's time like any group. Beginning that time needs only a confirmed lead, and no stamp. | Auditing each comparison for ever. |
| After 19 minutes alone, a shard fell back on its wall clocks. | It uses the part of its own interval that is closest to them, so clocks that are an hour off move it by under half a second. | |
| The time of a shard that was ahead stood still, and ordered nothing. | It takes no writes until its time has come. | Moving the whole cluster up to any shard, which lets one cell hold up all timers. |
| By that rule, a correction of all clocks by an hour would stop all writes for an hour. | The cluster's time never goes back. It runs at a sixteenth of its speed until the clocks have caught up. | Letting it stand still, which orders nothing. |

The catalog's stamps meet the shards' in three places: the terms of timer start events, the bounds of a backup's point, and the times that reads show. All now have one time.
Its eras and orders use the time only as a number that rises.

**The upgrade waits for a shard whose time is off.** The released program knows of no other shard's time, so we first let such a shard wait after the switch, which stops its
writes. `millrace-v3` is therefore that release with one more check: the entry by which each shard shows that it can commit also gives its time. The wait after the switch remains for restores. On nine real nodes with one cell two minutes ahead, the prototype had 23 of 60 timers over 7 s late.

## What it costs

These are median latencies of a start in the simulation, on an idle cluster, which is the worst case because only gossip carries the time.

| Case | `a46fcb10`, ms | Now, ms |
|---|---|---|
| Links of 0.2 ms and syncs of 1 ms; 3, 12 and 48 nodes | 2.2 for each | 2.2, 2.1, 2.7 |
| Links of 0.5 ms and syncs of 2 ms; 3, 12 and 48 nodes | not measured | 4.4, 4.0, 4.5 |
| The catalog is down for 1, 10 and 30 minutes (the prototype) | 2.3, 2.1, 2.2 | 43, 410, 751 |

Nine real nodes shared four cores. In three alternating runs, a publication took a median of 1.86, 1.95 and 2.11 ms on `a46fcb10`, and 1.92, 2.08 and 2.15 ms now.
Their intervals were 0.2 to 0.5 ms wide. With two of the catalog's nodes down for 45 s it took 35 ms, after a restart of all the others 40 ms, and 15 s after the catalog's return 2.2 ms.

By argument, a cell that is lastingly far from the catalog pays up to that round trip on each write. No wide-area cluster was measured.

## What is left

- A new era cannot reach a node that is cut off, and a catalog whose machines all reboot while it is cut off begins a second time. Both are under
  [most-clocks-wrong](bugs/2027-01-09-most-clocks-wrong.md).
- If most of the clocks of the catalog and of its leader's neighbours are wrong, the timers of every shard [wait](bugs/2027-01-10-timers-wait-for-both-times.md). Before, only those of the shards on those machines were wrong.
- With most of the catalog's clocks 200 ms behind for 25 s, on six real nodes behind a slow link, every rule about order held. But 7 stamps were over 2 ms before their requests by the right clocks,
  and 7 timers were due later than their stamp plus their duration. Both follow from the design, and the independent checker reports them.
- A leader whose machine was suspended, unseen by any clock and too briefly to lose its lead, can [stamp with the old time](bugs/2027-01-10-frozen-leader-stamps-old-time.md) until its first frame arrives. Closing that costs a round trip on each write.
- While two of the catalog's clocks differ and the third is down, the interval widens to span both. The keeper has spent that time, so narrowing it again takes 2.5 times as long.
- Messages with a time to live [are refused](bugs/2027-01-10-leap-without-catalog.md) if the clocks jump ahead while the catalog is out of reach.

An [independent check](runs/2027-01-10-check-of-time.md) found and mended four more faults.

## Wrong guesses

- We first set timers by wall clocks that are far ahead until the keeper was known to have seen them. A test then waited an hour for one timer. Now the shard first waits up to 8 s for that news. Ignoring those clocks after the news [fired timers early](bugs/2027-01-10-catalog-clocks-move-all-shards.md), so they count again.
- The keeper first moved the cluster's time up to that of any replica on its node. On nine real nodes the catalog spans the cells, so one cell that was 40 s ahead at the upgrade made all timers wait. Now only shards on the catalog's own machines count.
- The unit test's stand-in for Raft confirmed every turn, and intervals missed each other by 35 ms in one of 40 seeds. The confirmation is what makes a quorum hear of the spent time.
- Two tests that failed seemed to be about time, and failed as often under other seeds before. A restarted shard fired timer starts before its node knew what was deployed (4 of 20 seeds, now none).
  And a stream took the queue of the one before it for distance (8 of 20 seeds, now 2 of 30).

## Tests

The simulation gives each machine a raw clock that drifts by up to 100 ppm, and fails any run in which the intervals do not meet. Four of its tests used a suspension as their delay, which
delays nothing now. `late_by_clocks_test.go` and `one_time_outage_test.go` replace them. The blackout in `TestANodeThatCanKnowWhatIsDeployedStartsItWithoutTheCatalog` now spares one machine, as P9 now demands.
