# A slow node prefers starts

An independent check of `7db3989f` found this on real nodes, and it is still open. Its report follows, with the lines and script names of that time.

| Where | Controllers | Numeric constants | Lines |
|---|---|---|---|
| `gateway` | connection turns, paced refusals, intake, load shedder, memory account | 9 | 314 |
| `frontend` | seven load bounds, a second shedder, retry windows, look-up budgets | 18 | 693 |
| `flow` | fair queue, queue ages, level, yielding, cycle budget, predicted steps, followers' ceiling, tenants' crowds | 69 | 2,059 |
| `shardhost/admission` | dry runs, hot spots, counted sites, preview budget | 41 | 905 |
| the rest of `shardhost` | write throttle, its trial, expiry pace, job rate limit, quotas | 37 | 1,000 |
| `raft/replica/flow.go` | priority of the apply loops | 17 | 367 |
| `raft/leadership`, `cluster/speeds` | delay, balance, weighing | 37 | 956 |
| `transport/mesh` | batch budget, crowds, slow relays, bypasses | 26 | 646 |

They use eight tests for "busy": the intake's probe, the batch interval (`node/listeners.go:83`), `TimersAreLate`,
`Crowded`, `Saturated`, `liveBehind`, `HeldUp` and `IsContested`. They estimate the machine's speed in seven ways.
One `case` refuses for five reasons under one name (`flow/admission.go:172`).

**How they interact.**

- A refusal changes what is measured. The cost of a start is work divided by starts, so refusing raises it.
  `costOfStart` (`flow/admission.go:106`) has four corrections for that.
- One refusal cuts three times: the leader's level, the frontend's share, and the gateway's shedder. The frontend exempts
  quotas and full due times (`frontend/calls.go:261`), but the gateway does not (`gateway/load_shedder.go:83`).
- Refusing slows expiry (`shardhost/scheduler/expiry_pace.go:38`). Expiry then catches up, lowers the measured speed, and so
  lowers the level.
- A backlog moves the lead, and the new leader has no accounts.
- The layers pass causes to each other as English. `frontend/shard_node.go:109` and `schema/api/quota.go:17` decide by
  `strings.Contains` on an error's text.
- Each layer has its own priorities, and one has them backwards, as follows.

**`slow-node-prefers-starts` (rank 3, G40).** `slow_node_prefers_starts.py` leaves one node about 2% of a core. It sends
mixed batches, with starts of 60 processes and a fifth as many messages for waiting instances. In 13 to 45 batches of 500,
the node turned away 92 to 96% of the messages and took 84 to 90% of the starts. That showed in three runs of three, in which 6 to 19% of all
messages were turned away. The control held, and so did 3.5% of a core. The refusals' text names the intake.
By reading, each *source* gets ten requests a tick (`flow/intake.go:34`). Each process's starts are a source, but all of a
caller's messages are one (`gateway/load_shedder.go:57`). No start should pass while any other request is turned away.

**No design ends most of the 13 listed bugs.** Four are conflicts by the project's own proofs (night-misses-5s,
unfit-timers-accepted, steps-after-timers-late, starved-nodes-fire-late), and unfit-signals-accepted is of that kind.
State those as limits, and build nothing more for them. Three lie in front of admission: the client's queue, and the two about
callers without a token. many-heavy-processes needs a step that can stop before a large write.
The controllers themselves cause overload-outlasts-load, starts-stay-refused, first-costly-timers-refuse-cheap-ones,
timers-crowd-out-requests and the find above, wholly or in part.

**The smallest design,** which I have not built:

1. Keep the fair queue and the short window, which are good. Its weights already give requests a floor.
2. Use one signal: the delay of the oldest accepted work, whether that is a request, a due timer, a postponed step, a
   checkpoint or a live follower's lag.
3. Use one controller: starts a second for each process. Above the target delay, halve that for the process that has
   *used* the most work in the last second, within the heaviest tenant. Below it, raise all by a step. Nothing is divided by starts.
4. Keep one forecast: the count of timers for each due second, against a fixed number for each core.
5. Have one gate at the node: a bound on the weight under way, of which starts get only a part. Keep one shedder, which obeys the
   leader's rate, and the pacing of refusals.
6. Make a refusal a typed value, with its cause, its scope and a time to wait.

That deletes `cost_estimator.go`, `counted_sites.go`, `predicted.go`, `usual_speed.go`, most of `flow/admission.go`, the
followers' speed model, the intake, the gateway's shedder and `cluster/speeds`, which is off by default. I estimate 1,800
lines and 90 constants. The price is that a flood of cheap starts with costly steps after a timer is again stopped only after one wait. The
contract's owner must accept that. Do steps 5 and 6 first, since they have no price. Judge the rest by `bench overload`,
the floods and `season`.

**Test.** The script `slow_node_prefers_starts.py` under `e2e/testdata/open` is expected to fail.
