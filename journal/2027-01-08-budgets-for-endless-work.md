# Budgets for work that does not end

Admission reacts to queues. That is enough for work that ends, because a shard catches up once it refuses starts. It is not enough for work that renews itself.

## Timer cycles

Since an instance takes one input at a time, a cycle's next occurrence waits for the script of the last. Starts were refused only once steps were postponed, and by then the cycles needed the whole shard for good.
The load was 600 starts at 20 a second on three one-core nodes, each with a cycle of a second and a script of about 5 ms.

| Option | Result |
|---|---|
| Refuse on a backlog, and book a cycle for the fixed cost of its firings | About 600 were accepted, and cycles were 7 to 10 s late and falling behind. |
| Book each timer for its process's usual work | Not built. Only one timer in 32 is booked, and 64 of these cycles fill a third of a shard, so the decision would rest on two samples. Starts would slip in whenever a sample was low. A costly timeout that is nearly always cancelled would get starts refused. |
| Count the open cycles, and multiply by the usual work | Not built. It has the same fault with reminders that are cancelled before they fire, and a new leader does not know the count. |
| **Let each occurrence stand for its cycle until the next is expected** | 165 were accepted on a busy machine, and cycles were at most 0.2 s late. Another process had no start refused. |

The leader multiplies the rate of occurrences by the work that the process's timers have lately taken, and refuses starts once all cycles together need a third of its time (`flow/cycles.go`).
A third leaves room for a second shard after a failover, and for catching up. It needs no row, and a new leader has learnt it after one period.

A cycle counts only from its first occurrence, so the starts of one period come on top of the budget. A flood that fills the shard within one period is still accepted, and belongs to [steps-after-timers-late](bugs/2027-01-02-steps-after-timers-late.md).

The first test of this budget passed only by its seed. Its cycles are so costly that five fill a shard, and it began four a second. A shard accepts them for about 2.5 s, and three of six seeds
had timers 8 to 13 s late. That load is now an expected failure of the known issue, with its limit unchanged. The budget itself is tested with a start every 1.5 s. Nobody else has reviewed that change.

## Callers that never pause

Go gives each connection's goroutine the same turn as a shard's apply loop, which also yields every 0.3 ms in a storm. So 9,500 connections that always have a request left the timers a twentieth of the core.
One node on one core had 120,000 timers due at one instant, which take it 0.6 s. Each caller sent its next request as soon as it had an answer. These are single runs on a shared machine.

| | The callers' starts are refused | The callers read |
|---|---|---|
| No bound | The storm was seen to end after 14.3 s, and other callers' messages took 719 ms at the median. | |
| Refusals are spaced out to 2,500 a second for each core, and held for at most 2 s | 1.9 s, and 44 ms | 13.1 s |
| Also, while timers are 1 s late, connections get 10,000 turns a second for each core | 2.5 s, and 44 ms | 4.0 s |
| **The same with 6,000 turns** | 1.8 s by the journals | 4.2 s, and 2.9 s by the journals |

"Seen" includes the wait of the request that looked, so it hides what fewer turns gain.

**Spacing out refusals** (`gateway/pacing.go`) slows only those who are refused, so it also helps live requests, and thirteen times as many starts were accepted. Its price is that a refusal can take 2 s once a node is asked for more than
2,500 a second for each core. That also holds for callers who would not have come back sooner, since a node cannot tell them apart. The batching stream is left out, because its callers share a few goroutines and its refusals are cheap.

Holding refusals only while timers are late would keep them prompt in an ordinary overload. That was built (`0c911ea9`), but the storm then ended after 5.2 s, in one run on a busy machine.
The contract puts timers first, so it was undone.

**Turns** (`gateway/serve/turns.go`) came second, when a flood of reads showed that refusals are only one case. A connection waits before its request is parsed, whatever that is. They apply only while timers are late, because a core can serve four times as many.
They count round trips and not time, so they do not bound costly requests, which have limits of their own, nor a few connections that carry many calls each, which get no more than their goroutines' share.

We did not build longer turns for the apply loop, because Go preempts a goroutine after 10 ms and a round of these callers took 380 ms.

One run with 18,000 callers seemed to show a cluster that never recovered. The peers' links went through a proxy in the callers' process, which had most likely run out of file descriptors. The mixed load of `e2e/promisecheck` now links the nodes directly.

## Recovery after an overload

Three one-core nodes on a quiet AMD EPYC were overloaded for 15 s, with 1,000 residents each, and then offered a sixth of that rate. In these runs, the time ran until starts had kept their limits for three seconds. The benchmark now judges every kind of request, so it can only show longer times.
`mixed` just missed its limits at 4,000 a second, and `shipments` missed them at 11,000, so the first row of each is about three times the score. No answer was wrong, and no message or job result was refused.

| `millrace bench … --duration 15s --residents 1000` | Recovery in each run, s | Latest timer, s |
|---|---|---|
| `overload --rate 27000` | 3.0, 1.0, 7.1 | 0.8 |
| `overload --rate 36000` | 3.0, 3.0, 3.0 | 0.5 |
| `overload --rate 60000` | 38, 25, 13 | 1.2 |
| `overload-mixed --rate 12000` | 6.3, 6.0, 4.1, 7.1, 4.0, 5.6 | 0.9 |
| `overload-mixed --rate 18000` | 9.1, 7.4, 6.3 | 0.8 |
| `overload-mixed --rate 27000` | 42, 15, 16 | 0.9 |

In the last row of each, the load that follows is itself at the score or above it, so those do not show a slow recovery. Nor does a run at 100,000, which never came within the limits and was cut off before its check.
During the overload of `mixed` at 12,000, the p99 of starts was 6 to 13 s, while refusals took under 0.5 s. Those were parents that waited for their spread children, which is [mended](bugs/2027-01-08-starts-outrun-their-calls.md).

At `33a9cd8b`, with every kind of request judged, `overload-mixed --rate 12000` recovered in 2.0, 2.0 and 3.1 s, and `overload --rate 27000` in 5.0 s. The third run was cut off before its check.
That build is quicker and had 14 to 44% of the starts refused, so these rates are no longer three times its score.

## What was left

The tests of `steps-after-timers-late` and `unfit-signals-accepted` owe more than 5 s of work that was accepted before its cost could be known, so no budget helps them.
For `timers-crowd-out-requests`, requests could weigh as much as timers while they are about to be refused. On paper that saves the requests of its test, but takes the largest admitted storm on a node that has taken over a second shard from 4.5 s to over 5 s. We did not build it.
