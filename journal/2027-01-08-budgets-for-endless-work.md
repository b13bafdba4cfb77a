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
