# A review of changed checkers and fault tests

Date: 2027-01-10

Someone who had written none of these changes asked of each whether it is as strict as its promise demands.
One of them hid [a bug](../bugs/2027-01-10-wiped-node-keeps-other-time.md), which is mended.

## A wall clock that moves

On a steady clock, every allowance is zero, apart from the error of reading two clocks. The code that measures the movement had only ever reported zero.
So we built nodes and checkers with a `time.Now` that gains 0.5 ms every 100 ms, and ran each checker once.

| Run | Result |
|---|---|
| `promisecheck -seed 5 -nodes 3 -duration 60s -hold 0.4 -faults kill,pause,isolate -rate 3 -story-rate 8 -audit 3 -ballast 0 -ops none -plant` | It measured 470 ms, every rule held, and 51 of 51 plants were caught. Of the audit's plants, 2 of 53 were missed, so it exited with 1. Each of those rules had one case, and their plant spoils only events at even positions. |
| `verify --seed 31 --duration 45s --rate 6` | Held. |

Two comparisons in `promisecheck` lacked the allowance, and have it now: the end of a schedule in the audit, and the wait behind a chain of signals. We found them by reading, and neither had failed.

This is what a moving clock now excuses, or still fails.

- `verify` adds the net movement at the end to its slack, for the whole run and in both directions. A timer that fires early by less than that passes, even before the clock moved.
- `verify` allows nothing beyond 2 s. At the above rate, a sound run of over 400 s fails, and the error names the clock.
- `promisecheck` never takes its allowance back, although the cluster's time catches up. It counts no shard as live in a jump of over 2 s, and for as long again. No run had such a jump.
- The audit's `highest` allows nothing for a step back.

## A wait behind a timer

The due time is what the guarantees promise, but they make an exception for a timer that was set for the past. `verify` lacked that, and so excused inputs from before such a timer was set.
It now takes the later of the due time and the timer's own cause. A new case of `TestTheEdgesOfChainsRepairsAndSlowLinks` fails without that.

`verify` only permits such a wait to take an input from after the due time, and does not demand it. The audit's `G25-late` demands it only from 250 ms after the firing.
So `TestAWaitBehindALateTimerCountsFromItsDueTime` in `internal/shard` guards that promise. We found no rule in either checker that does.

## The simulation

| Change | Verdict |
|---|---|
| `meetGivenUpNodes` compared no intervals. | Wrong, and undone. It failed when one catalog was left, because of the bug. With the fix, 60 seeds of each case pass. |
| `TestGivenUpNodesThatAreCutOffAddNoPoints` compared none. | The reason is right, but the exemption was too wide. Now only the survivor is left out, and 20 seeds pass. |
| `TestANodeWithAChangeThatTheCatalogHasReplacedStops` retries a deployment for 5 s. | Sound, since that only prepares the case. It retried any refusal, and now retries only a 503. It passes at 20 seeds. |
| `TestNearlyFullLinksBearAFewLostFrames` tries up to 24 seeds. | Sound. It expects a failure, and each group of seeds that it runs is still held to the bound. The issue now counts as mended only if all six groups pass. |
| `TestACellWithASlowMachineSurvivesOverload` wanted 70% of the capacity beside a second fault. | Tightened to 80%, or 26.4 a second. The four cases reach 28.5 to 32.6. The test does not bound the lag during the load, which reached 13 s, and its capacity is no independent figure. |

## Upgrades

**The five replaced clusters of `thaw_test.go`.** The replacement is sound. All five were stored under skews, of 40 ms or 3 s, which the harness no longer applies. We ran them without.
Four end otherwise, each at a timer that has or has not fired. The fifth keeps a backlog, and passes once the clock has gained the 40 ms by which its shard was ahead.
The fixture holds only clusters that agree with `a46fcb10`, so it guards against regressions and is no evidence that all do.

**`signal_event_without_key.py`** now also sends a signal before the pause, whose 96 instances must be found. So a build that refuses every old signal fails. It held, with four of the other eight refused.
It still accepts a refusal of any of those eight, even of one whose deliveries all have the key.

## Reproductions that no longer apply

| Bug | What protects it |
|---|---|
| [late-wait-shares-old-signal](../bugs/2027-01-09-late-wait-shares-old-signal.md) | Its test relied on a suspension's queue, and no longer makes a late wait. `TestALaterWaitDoesNotShareTheSignalThatALateOneCollects` is new. Only the new one fails if `precedes` ignores when a wait began. |
| [stream-stalls-after-suspension](../bugs/2027-01-09-stream-stalls-after-suspension.md) | Its test had been deleted. `TestASuspendedInstanceShowsNoWaitForAJobThatIsCompleted` is new, and the tests of `stream_test.go` show that a job without a wait does not count. No test joins the two on a real node. |
| [queued-input-shows-tenant-mark](../bugs/2027-01-09-queued-input-shows-tenant-mark.md) | `TestAQueuedSignalIsDescribedByItsBareName` still covers the one function that names queued and lapsed inputs. On a real node, a tenant's suspended instance showed bare names for the signal and the message that it now takes at once. |
