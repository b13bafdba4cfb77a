# Knowing what a timer will cost before it fires

Date: 2027-01-08
Status: current

## The problem

A start is cheap, and the steps after its timer can cost a thousand times as much. A leader learned that from the first timers that fired. By then it had accepted more than it could serve, so
[instances moved on late](bugs/2027-01-02-steps-after-timers-late.md), cycles filled a shard for good, and [requests were refused](bugs/2027-01-02-live-refused-before-starts.md) after the starts had already stopped.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Estimate the cost from the model | A script's cost depends on its variables. |
| Accept a new process's starts only slowly until a timer has fired | Timers may be days away, and ordinary bursts would be refused. |
| Let requests that are at risk pass timers that are not yet late | It takes time from storms, and the peak night has 0.3 s to spare. |
| Run the steps on trial in the shard, and store their cost in the booking | Every replica would have to agree on it, and it could not be skipped when time is short. |
| **Let the leader fire a few timers in copies of their instances** | **Chosen.** It is only an opinion, so it can have a budget, and no row depends on it. |

## What was built

A leader rehearses the first three timers of each element, and then one a second, in at most 1% of its time (`shardhost/foresight.go`). It takes the lower median of the last seven, so an odd instance
gets nothing refused. The first 20 µs count as part of a timer's fixed cost, so ordinary models are admitted as before. The estimate has three uses:

- A start is charged for the steps after its durations at once, as it already was once some had fired.
- A cycle counts towards the cycles' budget from when it is set, for as long as it is open.
- A booking names its element, and the steps count when the leader looks for crowds. Only the process's own count, because those of others can be postponed.

Deadlines and the timers of an event-based gateway are left out. Most never fire, so a costly escalation would get a healthy process's starts refused.

One more rule came from the model of a leader in `flow/scheduler_test.go`. Timers go before requests, so **a process may take on only as much work for timers as the requests leave.** That limit used to begin once requests were behind.

## Results

In the simulation, three shards were offered 4,500 starts in 3 s, each with a script of 8 ms after its timer. That is 12 s of work for each shard.

| The timers | Accepted | The last instance moved on after |
|---|---|---|
| One date | 474 | 1.3 s |
| A duration | 948 | 2.1 s |

Cycles that would fill a shard within two periods were at most 0.7 s late in ten seeds. Before, about half of the seeds fell behind for good.

This table has the model's refusals of 12,000 publications, beside a sudden flood of one process's starts. Each row includes those above it.

| The publications' share of the core | 40% | 50% | 60% | 70% | 80% |
|---|---|---|---|---|---|
| Timers of 0.5 ms, before | 0 | 0 | 76 | 663 | 1,818 |
| Timers get what requests leave | 0 | 0 | 0 | 20 | 1,180 |
| They are rehearsed | 0 | 0 | 0 | 0 | 0 |

With timers of 5 ms, it refused 0, 1,654, 2,851, 3,711 and 4,356 without rehearsals, and none with them.

## What failed

- The first version rehearsed seven timers in a row, each to its end. On simulated nodes with a twentieth of the usual speed, that made a bystander miss its 250 ms, and in one seed cycles fell 20 s behind. A rehearsal now makes no further step after 10 ms, and
  leaves twice its own time to other work.
- On such slow nodes, a storm with 20 s of scripts was still accepted whole. A leader that has applied only small entries takes its speed to be the usual one.
- Floods of many processes at once still get requests refused, because each process has a burst of its own. With timers of 5 ms and publications at 70%, four processes got 953 refused, and 400 got 4,675.
- One timer in 32 is booked, and a crowd needs six bookings, or chance would make crowds. So about 200 timers for one date always get through on each shard, which is too many if each leads to over 20 ms of work.
