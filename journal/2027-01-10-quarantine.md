# A panic costs one instance, by the incidents that the interpreter has already

2027-01-10. Status: stands. It extends [panics and replies](2027-01-10-panics-and-replies.md).

## The problem

A panic in one instance's step halted its shard until an operator gave that instance up for good. An independent check needed 315 s and a thousand orders for a thousand instances.

## Options

Only the last was built. The others were ruled out by reading the code.

| Option | Verdict |
|---|---|
| Recover from the panic and undo the step | The runner changes the instance in place and calls its host in mid-step, and a panic may depend on one replica's cache. |
| Hold the call tree's inputs in its queue, as the check proposed | It covers more places. But a queued delivery keeps its correlation buffer busy, so other instances of that key wait, and each request and publication gets 504. Starts by messages and timers have no call tree yet. It also needs an incident without a token, and a way to lift the hold. |
| Suspend the instance | A suspended instance still runs parts of its steps, and a resumption shows no cause. |
| Let the instance take its inputs, and fail each token as it enters or leaves an element | Chosen. Those are the two places where an element can always fail, so incidents, searches, batch operations and resolving work as they are. All mappings, scripts and collecting of results lie behind them. |

An instance needs its mark only for the one entry, since its incidents hold it afterwards. Its key is the same in each replay, even if it is not stored yet,
because panics are met in the order of execution, and an order takes no key.

The leader logs the order only once **all** replicas have halted at that entry. The operator's rule, all that are in reach, would lose writes here:
during an upgrade, a mended replica may have passed the entry, answered clients and died.
Each must also be sure that it never applied the entry itself; see [the loss that showed this](bugs/2027-01-10-quarantine-rewrites-answers.md).

## Results

In the simulation, a panic was planted in a start, a job's result, a message, a signal, a message start, a child and a thousand timers. In each, reads of other instances waited under 5 s,
every instance got one incident, and all completed once that was resolved without the bug. Resolving them too early did no harm.

On real processes, three one-core nodes with three shards carried 1,000 shipments a second, at about 70% of a core each, on a busy machine. This is one run.

| Planted | The shard took no write for |
|---|---|
| One instance, three times | 1.6, 2.6 and 2.9 s |
| A thousand timers in one instant, which took one to three orders on each shard | 3.2, 4.1 and 10.6 s |

Each of those instances got one incident, and none of the 148,809 shipments went wrong.

A wrong guess: the first run with timers stood for 31 s. The leader's dry run of a timer met the panic first, and only in a test does that stop a replica.

## What it does not cover

- A panic while an instance is loaded, a condition is judged, or an input is recorded. A request is then refused, but a timer, an envelope or a batch operation still halts the shard.
- Requests are refused one at a time, so a thousand such requests cost a thousand halts.
- Each order costs two replays of the log since the last checkpoint. A shard that is busier than the one above stands for longer.
- A node that is restarted during the halt cannot vouch for itself, so the shard then needs a mended build or an operator.
- A view that panics twice is paused, and does not merely leave the instance out.
- The incident's journal differs from a run without the bug, so `millrace replay` will report it.

It costs the main job one store and a few comparisons for each step, which was not timed by itself.
