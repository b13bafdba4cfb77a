# A check of the fixes to time

Date: 2027-01-10

An independent check tried "Keep the time through small steps, cuts and outages" and "Log how a shard's clocks stand, and use no time that a node lacks" on three to six real nodes. The machine was crowded, so it judged answers and not lateness.

**The second had caused one bug, which is mended:** [a wait behind a duration missed a signal](../bugs/2027-01-10-duration-misses-signal-after-step-back.md) after a step back.

## What held

Each case but the last ran once, with 24 instances that slept until a date. They had to ignore a signal from just before it, and take one from just after. No timer fired early, and nine buffered messages were still there at the end.

| Case | Remark |
|---|---|
| Twelve steps of up to 1.8 s, and more between the dates | |
| A step of 1.2 s, 150 ms before each date | The second signal came at least 0.6 s after the step. |
| An upgrade from `7db3989f`, and a split, each after a step back of 1.5 s | The timers were pending throughout. |
| A restore onto right clocks, of a backup from after such a step | |
| An outage of the catalog of 20 minutes, a wrong clock on its return, and a pause of each of its nodes | The interval went from 406 ms to 1 ms, and no two nodes differed. |
| An idle cluster: with right clocks, with skewed ones, after a step back of 40 s, and with the catalog down for 30 s or 20 minutes | It logged no write set in 20 s. After a step of 1.5 s, each shard logged one in 30 s. |

## What stays open

`7db3989f` has the same three gaps, by its code or, for the first, on real nodes.

1. After a step back of 20 s, a new timer of 4 s is late by the step, and twelve of twelve waits behind it missed what was sent after 4.3 s.
2. A signal that is sent at once after the clocks have stepped over a due time is missed, because the step is not logged yet. That showed in twelve of twelve instances.
3. If the clocks step ahead, pass a due time and are set back before the timer fires, the wait counts from their second passing. It misses a signal from between the two. That showed in each of four runs.

## The tests

The two commits changed two existing tests. `TestNarrowingKeepsRightClocksInsideTheInterval` passes the same millisecond in a new type, and the rig of `internal/shardhost` gained a stub. Both are as strict as before.
Four of the new tests were run with their fixes taken out, and failed.

## Leads

- Steps during an outage of the shard count only from its return, and over eight of them around a late timer were not tried.
- A cycle of months without a start is stored with one, so it counts as having fixed times.
- Timer start events, reads after a blackout, a cut with wrong clocks and links with jitter were not tried on real nodes.
