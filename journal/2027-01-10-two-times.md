# Two times: one for order, and one for the time of day

Date: 2027-01-10
Status: proposed. Only the model exists, and [a review](runs/2027-01-10-review-of-two-designs.md) asks for changes to the votes before they are built. It would replace [one time](2027-01-10-one-time.md).

## Problem

One time for the cluster ended four wrong answers, but made two mistakes.

1. **One number serves both for order and as the time of day.** It may never go back, and yet must follow the clocks. So it lags, runs slowly or leaps, and each of those moves due times and expiries on every shard.
2. **The catalog's leader keeps it.** Without that, each commit waits up to 750 ms in turn, and a start that took four messages took 7 s. After a blackout, nothing works without the catalog's three machines.

Nine bugs of this family had small fixes. The table [below](#which-bug-each-part-ends) has those that did not.

## The invariant

- **Order.** At any instant, the intervals of all nodes have a point in common. An entry's order is at least that of its causes. Nothing that it has done leaves the cluster until a lower bound has passed its order.
  So a request that is sent after another's effect could be seen has a later order, on any shard.
- **Time of day.** Due times, expiry and what people read go by the wall clocks of the shard's own majority. They are never sent to another shard to be compared.
- **Between them** there is one function, which belongs to the shard and depends only on its log.

It assumes that oscillators are right to 100 ppm. It has [three exceptions](#where-the-invariant-does-not-hold), which today's has too.

## The protocol

### Keeping the order, without a leader

The catalog names up to nine *voters*, an odd number, from as many cells and zones as it can. That is all that it does, and the list is part of the map that every node has.

1. **Each node widens its interval** on its raw clock, and intersects it with those in the frames that it gets. That is as today, but by 450 ppm instead of 333: twice the drift, and the slew.
2. **Each voter has a vote,** which is a pair of bounds on its raw clock. Both slew towards the middle of its interval, by at most 250 ppm. They never jump.
3. **A majority of votes gives an interval.** It reaches from what a majority of the lower bounds have passed to what a majority of the upper bounds have not. This is how a shard reads its wall clocks today.
   Voters send each other their votes five times a second. A vote counts for 1.5 s from the frame that it answers, and widens meanwhile.
4. **A voter that has no vote** abstains for those 1.5 s, and then votes its whole interval. That covers a restart, and a voter that finds its vote far outside its interval.
5. **Voters change in two steps.** The catalog lists the next ones, from nodes that have the time. An old voter that hears of them stores that it has stopped, and says so.
   A new one begins by rule 4, once a majority of the old have stopped. Votes of different lists never count together.
6. **After a blackout,** a voter may guess its first vote once a majority of the voters have told it that they have no time. It copies another's guess if it hears one, and the lowest id goes first.
   A guess is the wall clock plus the offset that the node saved, but no less than the latest order in the logs of those voters' nodes. Order is safe whatever they guess, since only rule 3 makes an interval.

**Why it holds.** Two majorities share a voter. That voter's vote has moved more slowly than the earlier interval has widened, so the later interval meets the earlier. Intervals on a line that meet in pairs have a point in common.
A voter that starts again votes an interval that meets all others, and by then none can be made from its old votes.

No time is spent, so there is no credit, no confirmation and no lead to lose. A majority that returns after an hour gives a narrow interval at once if its votes are close. If only a bare majority returns, they close at 0.5 ms a second.

### Waiting once

7. **A leader stamps an entry with its upper bound, and applies it as soon as it is committed.**
8. **An envelope carries the order of its cause.** It is logged once the receiver's upper bound has reached that. Only that envelope waits, for at most a round trip, so a far shard cannot push a near one's order ahead.
9. **Each reply between nodes carries the latest order behind it.** For a read, a lease or the feed that is the shard's, and for a reply barrier the latest of its acknowledgements.
   The node that has the client holds the answer until its own lower bound has passed that. This is the only wait, and it is in one place.

A shard's own timeouts count from an entry's lower bound, and a pause without a delay is due at once. Otherwise each turn of a run would wait again.

### The time of day

10. **Each entry also carries the bounds of its shard's wall clocks.** Timers and expiry fire by the lower, and durations run from the upper. Journals show the lower. These may go back, and the probation after a jump ahead stays.
11. **`Reached(wall, since)` returns the first order after `since` at which the shard's clocks showed that time.** It reads a table of offsets. An entry adds a row when the offset has moved by 2 ms, and an idle leader logs one for that.
    Rows older than a day are thinned to the steps of over a second. `State.WhenWallsReached` is a first form of this.
    - A wait behind a timer counts from `Reached(due, the order at which it was set)`.
    - A wait gets a message if its cause is no later than `Reached(expiry, the order at which it was stored)`. So what has expired stays expired after a step back. A message without a time to live has only an order.
12. **The two have types,** `clock.Order` and `clock.Wall`, with no conversion but `Reached`. A lint forbids casts outside the encoders.
13. **A leader's estimate of either time comes with whether it has one,** in place of `Env.Now`. So no read can use a time that its node lacks.

| Goes by order | Goes by the wall clocks |
|---|---|
| Causal contexts, the places of messages and signals, and the order of a call tree's inputs | Due times, and FEEL's `now()` |
| Timeouts for other shards, pauses and throttles | The expiry of messages and documents, job deadlines, retention and the dedup window |
| How long signals are retained for late waits, and the bounds of a backup's point | Times in journals, searches and statistics, and the time by which a point is chosen |

A deployment has both. Its order places it among signals and messages. Its time of day is the catalog's, and only says which occurrences of a calendar a version owes, where `LastFired` already prevents doubles.

### Where the invariant does not hold

- **No majority of the voters is in reach for 14 minutes.** The interval is then cut to the 750 ms that are nearest to the wall clocks and their last offset, as today. Replies wait so long once, and timers not at all.
  A cell that is cut off is in this state. In a cluster of two cells, so is the cell with fewer voters when the other is lost; no quorum can avoid that.
- **A majority of the voters loses the time while a node that has it is cut off.** The two sides then agree only as well as their wall clocks.
- **Two intervals miss each other,** after that, after a suspension, or because a log is ahead of a guess. The later one wins. Order is wrong until that has spread, but no timer or expiry moves, and no shard stops.

## Options

None of these was built or measured.

| Option | Verdict |
|---|---|
| Keep one time, and mend each bug | Done for nine. But each rule that moves the time for one shard's sake expires messages on the others. That is why cut-cell-stops-after-step-back has no small fix. |
| Today's keeper, in a second Raft group of nine | It gives the same availability. But it keeps the credit and its proof, and adds a group to place, move, back up and recover. A group also waits after a reboot beside a dead machine, which votes need not. |
| A keeper with a lease from the voters | It has no log, but still an election and the credit. Rules 2 and 3 need neither. |
| Every node votes | No list is needed, but a majority of 400 must be read, and every join changes it. |
| The fastest clock leads, with no quorum | It gives lower bounds only. An upper bound needs all nodes, or a majority. |
| Hybrid logical clocks, and tokens that clients pass on | They order only what frames connect, and stock clients pass nothing on. |
| A stated bound on the wall clocks | It is the simplest, but order would follow them again, and the four old wrong answers would return. |
| A numbered epoch after a blackout, in place of a guess | No log could be ahead. But a cell that kept its time would be behind for the whole cut, even with right clocks. |
| The leader holds each reply | It needs the wait in replies, direct replies, leases and reads. At the client's node it is in one place, and overlaps the way back. |
| Convert by the offset at the firing | It brings back clock-step-misplaces-old-wait. |

## What it deletes

- All of `timekeeper.go`: turns, credit, `KeptUntil`, the vote of the neighbours, and `KeepsTime` in the catalog's replica.
- Eras, `SlowUntil`, `Slowed`, `Lasts`, and the comparison with the wall clock in `prefers`.
- `MayLeap`, `believedFor`, `WallsKnownAhead`, `TimeMayLeap` and the refusal of messages with a time to live.
- `WallOffset`, `WallsBehind`, `WallsAhead` and `TimersPassed`.
- `awaitClockUncertainty`, `applyAfterCommitWait` and the inherited commit wait. With them go `Meta.Uncertainty` and `ForAnswer`.
- The shard that waits for its own log, and the upgrade that waits for such a shard.

## How data of version 4 comes over

No instance is rewritten. The first order is the old cluster's time, and the table begins with the offset zero. So every stored number is right both as an order and as a time of day.
Where one field has served as both, as `Wait.OpenedAt` and a message's `ExpiresAt` less its time to live have, new rows get a second field. Its absence means that the two are equal.

The conversion copies `Meta.Now` and `Meta.Passed` into their twins. Envelopes in outboxes have no cause's order, and need none, since their senders have waited.
The first guess is no less than the latest time that any shard reported for the upgrade. After a restore it is no less than the backup's end, so clocks that are behind stop nothing.
Timers that were set in a slow era stay as late as they were.

## What it should cost the main job

These are estimates, and step 7 measures them.

| Item | Today | Expected |
|---|---|---|
| Width of an interval on a sound network | 0.2 to 0.5 ms, measured | 0.3 to 0.7 ms, by the faster widening |
| Waits for a request of n commits | n, which mostly hide behind the commits | one, which hides behind them and the reply's way |
| The same after 20 minutes without the catalog | n times 750 ms | none |
| Bytes | | about 3 more in an entry, 7 in an envelope or a reply, and up to 4 in a wait or a message |
| Frames | the keeper's confirmations | at most 360 a second among nine voters, whatever the cluster's size |
| Work for each timer and message | | one comparison with the table's last row, which is in memory |

Throughput should change by under 1%. The risk is rule 9 for reads: on a busy shard, each waits up to the interval's width, which today it does not.

## Which bug each part ends

| Part | Ends |
|---|---|
| Rules 1 to 6 | blackout-needs-catalog, and what remains of writes-stay-slow-after-catalog and cut-off-clocks-move-cluster |
| Rules 7 to 9 | catalog-outage-multiplies-wait, and the cause of deadline-beats-message-without-catalog. They should end leader-zone-misses-aim, since the wait then overlaps the commit. |
| Rules 10 to 12 | timers-wait-for-both-times, cut-cell-stops-after-step-back, the refusals of clock-jump-stops-writes, the wait of lasting-clock-jump, the spreading of most-clocks-wrong, and what remains of cluster-time-lags-clocks and timer-start-falls-behind-after-step |
| Rule 13 | Any further read before the time |

It does not end frozen-leader-stamps-old-time, the probation of up to a minute after a jump ahead, or early timers on a shard whose own majority is ahead.

## The model

`internal/testing/models/order` runs rules 1 to 9 on seven nodes with three voters, for 500 seeds of 1,000 steps, in a few seconds. Drift is 200 times the real limit, and voters slew in any direction.
Frames are lost and delayed, the network is cut, nodes reboot, all lose power, and the voters change. A search of all states was not tried, since each node has several unbounded numbers.

The intervals always met, and no request or effect was out of order, in over 250,000 replies. With a voter gone for good, the intervals stayed narrow.

| Taken out | What breaks |
|---|---|
| Widening for the slew, the limit on the slew, or the majority | The intervals miss each other. |
| The expiry of votes, the abstention, or voting the whole interval | The same. Random faults did not find the need for the abstention, so a script shows it. |
| The majority before a guess, or the old voters' stop | The same. |
| The slew | The intervals widen without a bound. |
| The upper bound as the stamp, the reply's wait, or its wait for the last commit | A later request gets an earlier order. |
| The envelope's wait | An effect comes before its cause. |

The model has none of the three exceptions, no blackout during a change of voters, and no wall clocks. It takes each guess to be above all logs.
Rule 11 is tested only in its first form, by the simulation's `wall_steps_test.go`.

## Questions for the review

1. Journals' times would order two shards' events only as well as their clocks agree, and could go back after a step. The guarantees promise more today, and both checkers rely on it. Is the order of effects enough?
2. A blackout during a change of voters needs a majority of both lists. Is it enough that a voter which has guessed does not stop before it has an interval?
3. Voters whose guesses cross start far apart, and close slowly. Should the lower ones leap, as long as their nodes have stamped nothing?
4. A shard's floors for timers and sweeps assume that its time never goes back. Does each insertion lower them, also against a batch's `TimersFrom`?

## Plan

Each step lands by itself, with the simulation's tests of time passing. Steps 2 and 3 do not depend on each other.

| Step | What | Files, under `internal/` unless they are in `proto/` |
|---|---|---|
| 1 | Add the two types, and sort every use by the table above, with both still the same number. There are about 230 uses of `Meta.Now` and `Meta.Passed`. | `transport/clock`, `raft/replica/machine.go`, `shard/state`, then one package of `shard` at a time, `process`, `shardhost`, `view`, `testing/lint` |
| 2 | Wait once: rules 8 and 9, and then delete the commit wait. The simulation checks the order of all replies. | `wire.proto`, `shard.proto`, `transport/router/{router,serve,direct_replies}.go`, `shard/outbox`, `shardhost/{sender,leasing,query}`, `raft/replica/{leader,raftnode}.go`, `shard/calltrees/{run,preemption}.go` |
| 3 | Stamp the wall clocks, and move the table into rows. Then move timers, messages, and the other expiries to them, one at a time. | `raft/replica/{clock,machine}.go`, `shard/{shard,convert,split_ownership}.go`, `shard/state/{clocks,sweep,settings}.go`, `shard/rows/tables.go`, `shard/{timers,messages,documents,jobs}`, `process/element_timer.go`, `shardhost/scheduler`, `shardhost/clock_reporter.go` |
| 4 | Stop following the wall clocks. Delete slow eras and the refusals, and let a log that is ahead move the order. | `transport/clock/{cluster_time,timekeeper}.go`, `raft/replica/clock.go`, `shard/messages/correlation_buffer.go`, `cluster/{upgrade,restore,points}` |
| 5 | Add the votes, with the catalog's replicas as voters, and delete the keeper. | `transport/clock/votes.go`, `transport/mesh/frame.go`, `engine/{lanes,holdings}.go` |
| 6 | Choose and change the voters, and show them in the status. | `catalog.proto`, `cluster/catalog/{map,plan}.go`, `cluster/survey`, `engine` |
| 7 | Rewrite the manual, adapt the checkers, run the reproductions, and measure the main job. | `docs/`, `tools/verify/check`, `e2e/promisecheck`, `entries/` |
