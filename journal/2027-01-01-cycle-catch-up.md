# Every turn of a cycle fires

Date: 2027-01-01
Status: current

## Problem

P5 says that a timer fires exactly once, and late after an outage. Turns of a cycle were lost in two ways.

- After an outage of over 5 s, only the first missed turn fired. With `R/PT1M` and an outage of three and a half minutes, one turn of three
  fired (`TestEveryTurnOfACycleFiresAfterAnOutage`).
- A timer start event counted from when its shard heard of the deployment. With that shard down for 20 s, the first seven turns of a cycle with a fixed
  start were passed over (`TestTurnsThatPassBeforeTheShardHearsOfADeploymentFireLate`). A daily cron job deployed just before its hour would have missed that day.

## Options

| option | outcome |
|---|---|
| Leave turns out, and write that into the journal | Weighed on paper. A start event has no journal to write it in, and the turn is still lost. |
| Fire all missed turns in one step | Weighed on paper. A cycle of a millisecond has 3,600,000 after an hour, so the step has no bound. |
| **Fire one turn, and set the next although it is overdue** | Built. It removes the special case. |

The old code feared that a cycle which is behind would hold up its shard. It does not, because an overdue timer is queued at the time at which
it is set. Each turn therefore goes behind the timers that are already due (`TestACycleThatCatchesUpDoesNotHoldUpOtherTimers`).

For deployments, the catalog now records when it logged each one, and a cycle with fixed times owes every turn from then. The version
before may have gone on firing until the shard heard, so the schedule also remembers the last due time that fired, and the new version begins after it.
Durations and cycles without a start still count from when the shard hears. They lose no turn by that, and cannot fire early by the catalog's clocks.

## What it costs

These follow from the design, and were not measured.

- After a long outage, or a restore from an old backup, all missed turns run. A million instances with a cycle of a minute owe sixty million turns for each hour.
- A cycle gets one turn for each round of timers, which is one commit. One that is shorter than that stays behind, where it used to skip. P10 allows a process to be slowed.
- Replacing or deleting a version, or ending an activity, cancels the turns that are still overdue. Otherwise an operator could not stop a cycle that is behind.

## The checks

`verify` and the simulation now demand consecutive turns, and `verify` demands that a process's first cycle leaves out no turn after its
acknowledgement. One deadline had to change. A turn that passed before the shard could know of the deployment used to be left out, and now fires late.
It has until 5 s after a deployment that reached every node, and has no deadline after one that did not.
