# Under a mixed overload, publications to live instances were refused while starts were accepted

**How it showed.** Three nodes on one core were offered more starts of 40 processes than they could take. In three runs of five, 75 to 473 of about 20,000 publications got 503, and some got 504. A sampled timer was up to 8.9 s late.

**Cause.** The publications of one name are one flow, and got one share beside the starts, timers and job results of each process. Admission held no process to less than that share, and allowed each a start in every tick whatever that cost.
So 40 of them could fill the shard. Changing the weights of single flows, or only bounding the starts, had not helped.

**Fix.** Due work, requests and starts share a leader by weight first, and their flows only within that. All processes together take on no more than one alone may.
Once a queue of requests is 400 ms old, starts together are cut to a third of the shard or less, the heaviest first, and a process with a backlog of timers gets none. That limit follows the machine's speed, since it otherwise outlasted a cold storm by 5 s.

Below that third, the limit goes on falling while the shard is saturated. While requests are behind, the log may also hold the work of a slow commit, so that the core is not idle.

**Hundreds of processes** still overran that third, because each gets a start only now and then, and the level rose by a fixed step for each of them. The table has what three further rules gain in the model of a leader in `scheduler_test.go`.
It counts the publications refused in 40 s of a steady overload, of 40,000, and each column includes those before it.

| Processes, and the publications' share of the core | Before | A refused process counts as at the level, the rise is shared, and starts get only what requests leave | No start of such a process while requests have waited 500 ms |
|---|---|---|---|
| 1, 60% | 0 | 980 | 980 |
| 40, 80% | 8,760 | 0 | 0 |
| 400, 60% | 13,610 | 0 | 0 |
| 1,000, 50% | 15,960 | 8,500 | 0 |
| 1,000, 60% | 19,700 | 9,350 | 570 |

The starts that are accepted fill the rest of the core, as before. Keeping the level from rising while the shard is saturated gained nothing. Requests that need over nine tenths of the core are a flood, and leave starts their third.

Timers go before requests, and what they cost showed only as they fired. So a second of starts that was accepted too freely got requests refused afterwards, when starts had already stopped. That is the first row.
Timers are now [rehearsed, and held to what requests leave](../2027-01-08-rehearsals.md), and `TestTheTimersOfASuddenOverloadGetNoRequestRefused` passes.

Deadlines are not rehearsed, so a flood of them can leave a long backlog of postponed steps, and that kept two thirds of the leader. Since 2027-01-09, steps that have missed their 5 s get a ninth while requests that would fit are behind.
Timers, and steps that can still be in time, keep their weight, so no storm pays for it. In `TestABacklogOfPostponedStepsLeavesRequestsTheirTime`, 552 of 3,000 messages failed before, 3 with the weight of sweeps, and none now. The slowest takes 4.5 s. Such a backlog lasts longer for it.

**Still open** (`timers-crowd-out-requests`). During those first 5 s, requests wait, and a leader refuses those that have waited for 2 s, which their nodes then repeat. `TestTheCostlyDeadlinesOfASuddenOverloadGetNoRequestRefused` is expected to fail. Its model postpones no steps.
That part is a conflict. Deadlines with 4 s of steps, beside requests that need 60% of the core, are 7 s of work in 5 s. Neither could have been refused, since whether a deadline fires is decided later. So one has to wait, and the bound on timers comes first.

Since 2027-01-08, a queue that only due work has made long stays open. The table has the model's refusals, of 12,000 publications, beside a flood of one process.

| The publications' share of the core | 40% | 50% | 60% | 70% | 80% |
|---|---|---|---|---|---|
| The queue closes at an age of 1 s | 290 | 1,510 | 1,810 | 2,057 | 2,168 |
| **It stays open** | 0 | 0 | 76 | 663 | 1,818 |

The rest have waited for 2 s. They cannot stay longer, because a router sends a second attempt after 2.5 s. The model leaves out that a node repeats such a request for 7 s before its client hears of a refusal.
In five such floods of a simulated cluster no client was refused, even before this change. In the worst, 5 of 6,000 publications timed out before it, and none after it, when the slowest took 5.7 s.

**Test.** `TestNoRequestToALiveInstanceIsRefusedWhileStartsAreAccepted`, `TestStartsYieldToRequestsThatNeedMostOfTheCore`, `TestNoStartOfAnOverloadIsAcceptedWhileARequestThatWouldFitIsRefused` and `TestManyProcessesTakeOnNoMoreThanTheirTimersCanFire` in `internal/flow/scheduler_test.go` fail without the fix. The reproduction had 1,071 publications refused just before the fix, and none in three runs after it, with timers at most 1.6 s late.

**Cost.** Beside one process's backlog of timers, the starts of all others share a fifth of the leader, where each had a share before. Once starts have had to yield, their limit rises by about 16% a second for as long as any are refused.
A light process's starts are still accepted while a flood of one message name is refused, as P10 demands.

**Review.** An independent review read the fix, saw its tests fail without the yielding, and ran the mixed load three times: with the callers on another core, on the nodes' core, and there beside a busy loop. No message or job result was refused, and sampled timers were at most 1.2 s late. At 7,500 shipments a second on three nodes, no start was refused.

## The rest, later

Requests behind costly deadlines (timers-crowd-out-requests) were still refused after 2 s in the queue, although no router sends a second attempt any more. With [one signal and one controller](../2027-01-10-one-throttle.md), they wait for up to 5 s,
unless they would not fit even without any start, and the starts give way meanwhile. `TestTheCostlyDeadlinesOfASuddenOverloadGetNoRequestRefused` is now an ordinary test. Such requests still wait for seconds.
