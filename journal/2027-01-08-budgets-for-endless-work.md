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

**Turns** (`gateway/serve/turns.go`) came second, when a flood of reads showed that refusals are only one case. A connection waits before its request is parsed, whatever that is. They apply only while timers are late, because a core can serve four times as many.
They count round trips and not time, so they do not bound costly requests, which have limits of their own, nor a few connections that carry many calls each, which get no more than their goroutines' share.

We did not build longer turns for the apply loop, because Go preempts a goroutine after 10 ms and a round of these callers took 380 ms.

One run with 18,000 callers seemed to show a cluster that never recovered. The peers' links went through a proxy in the callers' process, which had most likely run out of file descriptors. The mixed load of `e2e/promisecheck` now links the nodes directly.
