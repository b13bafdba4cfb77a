# A suspension without a queue

**Decision.** A suspended instance goes on taking its inputs, and only what would leave it is held. This replaces [the queue](2027-01-01-suspension.md).

## The problem

The old promise asked for three things at once: tokens stand still, repairs act at once, and the outcome is as if nothing had been suspended.
The first two make repairs pass acknowledged inputs. The third then has the engine simulate the other order, with restored variables, hidden values,
queued turns of tokens, rehearsed resumptions and pinned mailboxes. Fourteen files with 1,786 lines existed only for that, and `41c8fb7b` had none of them.
Of the 475 bug entries of 2027-01-09, 107 mention suspension or resumption. Four rounds of fixes did not shorten the list of known losses.

## The options

| Engine, by its public documents or tests | Inputs while suspended | Repairs |
|---|---|---|
| Camunda 8.10 | Job results are refused, signals are discarded, and messages expire. | Only variables and cancellation. |
| Camunda 7 | Tokens do not change, and task actions fail. | Variables. |
| Flowable | Messages are refused, and broadcast signals are skipped. | Variables are refused too. |
| Temporal | Signals and results are recorded, and run afterwards. | Updates are refused. |

None promises that a suspension changes nothing but time. The uses that they list are mostly about outgoing work: a broken dependency, a maintenance window, a rollout of workers.

| Option | Verdict (the first two were argued, not built) |
|---|---|
| Queue, and take the inputs at the resumption without back-dating | It is simple, but the second of two messages expires behind the first. |
| Drain or refuse repairs | It ends the bugs of repairs, but keeps pins, parked waits and both losses of messages. |
| **Take inputs, hold outputs** | Chosen. A correlation key is known only by running the instance, so no design that freezes tokens keeps every message in bounded space. |

The prototype removed 2,456 lines of production code and added 1,030. It ended six known losses and three stalls.
It has two prices, which [the manual](../docs/guarantees.md#suspension) states. Tokens move, where every other engine freezes them, and `holdBefore` is the answer to that.
And a wait behind a held step opens at the resumption, so it can miss a signal or a short-lived message that `a46fcb10` delivered.
No fix may queue an input for a suspended instance or back-date a held step, because each would bring the simulation of another order back.

## What the rules needed

- **A loop keeps its place.** Without that, a loop through a job lost all its later messages. With it, 100 of 100 survive ten days. `a46fcb10` kept only one if a child took them.
- **A throw is held after its mappings.** Holding the tokens of a long run instead let a later message change an earlier one's variables.
- **`holdBefore` is a part of the instance's fold.** The prototype kept it in a row, where no journal showed it and no migration renamed it. A further suspension adds to it, since
  an operator would otherwise have to resume, and so release, an instance in order to hold more. An id that can hold nothing is refused, because a typing error would let tokens pass unnoticed.
- **A user task's 409 is judged on arrival.** Judging it in the request's turn refused a completion that had been queued before the suspension, which an old test forbids.
- **Each released token has the budget of a run.** Twelve tokens that had come by twelve messages shared one, and got `RUN_TOO_LONG` only because they had been held.
- **A mailbox asks about a place that stands for long,** after an hour and then at least daily. A place is offered nothing, so one whose instance had lost it, or had been set aside, held its messages for ever.
- **A migration to another process moves no place.** We expected to need that. But the former process's place holds the same messages, and the mailbox carries its stays over anyway. Only the next wait has to close it.
- **Places and held throws are given up in pieces,** and the places first. A hundred held errors of 1 MB each broke the bound on one entry.

Two attempts failed. A batch brings the other members of a family forward when it resumes one, and that looked like a remnant of the queue. `10f54663` deleted it.
A parent's overdue deadline then passed the end that its child had held, so `ab79bb75` restored it. And a bookmark silently dropped the suspension, because no suspended instance had ever entered an element.

## A resumption in an outage

A resumption was an ordinary input, so it hung behind a late wait for a signal whose shard was down.

| Option | Verdict |
|---|---|
| Release the held steps at once | A released token can end the wait, which then loses an acknowledged signal. |
| Resume at once, and queue only the release | Inputs that were queued earlier then run freely and pass the held tokens, so two held throws change their order. Preventing that needs a third state. |
| Make it impatient, like a cancellation | One that cannot pass blocks the cancellation behind it, which is the way out. |
| **What moves no token waits for no turn** | Chosen. A resumption that releases only jobs and timers passes, as a suspension does. One that releases a step waits like any other request that moves tokens. |

The first three were argued, apart from the first's loss, which `TestAResumptionThatReleasesAStepPassesNoOwedSignal` guards against.

## Old instances

The conversion may not visit every instance, so an old family is upgraded before it does anything else, or by a sweep. Each member's snapshot is folded anew if it may lack data, and a member that an earlier version suspended is *thawed*:
it stays suspended, finishes its run, and takes its backlog in order with the stored causes. The prototype did this for each instance at its next input, and for 64 relatives in the same entry. A child's result then reached a parent that was neither,
and a backlog of any length was read in one piece. Two units of work are still large: up to 64 MiB of the journal of an instance that cluster version 2 suspended, and the pages of one instance, which its limits bound.

We had `a46fcb10` store random clusters with suspended instances, and compared its own resumption with an upgrade and a resumption.

| Build | Clusters | Same outcome | Queued inputs that vanished |
|---|---|---|---|
| the prototype | 4,000 | 3,906 | none of 5,892 |
| the prototype, with one time | 2,000 | 1,891 | none |
| this one | the same 2,000 | 1,892 | none |

Of the first 94 that differed, a step was held in 36, a message went to the inbox instead of lapsing in 35, and 19 had a race or a random number. **Four differed because a repair had passed queued inputs.**
In three the operator's value now wins, and in one a condition sees a later write. Setting watched variables back at the thaw mended one difference and caused three, so it was undone.
A [later check](runs/2027-01-10-check-of-suspension.md#upgraded-clusters) sorted the second sample, in which most differences came from the harness's skewed clocks. A list of just the repaired instances cannot be sound, because a buffered message and another member's queue leave no trace in a journal. So the manual has operators list all that are suspended.

`internal/shard/thaw_test.go` keeps 99 of the clusters that agree. To make more, take `thaw_compare_test.go` from `ee605a33`, copy it into `a46fcb10`, set the drama's skews to zero, and run `TestWriteFrozen` there with `FROZEN_DIR` set and `-trials 2000`. The fixture is some of those files, joined and compressed.

## Cost

In the prototype, `BenchmarkShipment` had the same commands, envelopes, log bytes and allocations as before, and executed 0.9% fewer statements in `process` and `shard`. Its times on a busy machine showed no difference.
