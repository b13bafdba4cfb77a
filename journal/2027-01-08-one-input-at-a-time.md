# The interpreter takes one input at a time

## The problem

The interpreter acted on an input as it came, even if the work of the last one was unfinished. It chose a wait and closed
that wait's rivals at once, and postponed only the variables and the path. But the choice depended on the unfinished work.
So the code predicted that work, undid wrong predictions, and gave up after 3 s. Each limit of that was a known issue, six in all.

| Interpreter | Random models | A pause changes the final state | A pause changes how an input is judged |
|---|---|---|---|
| `55b86ba7` | 20,000 | 311 | 1,146 |
| A prototype that takes inputs only at rest | 20,000 | 0 | 0 |

The first row includes differences that the documents allowed. Holding back only results had been tried before, and had
failed, because a held result lost to its task's timer. Timers must stand in the same line.

## The decision

An instance gets an input only when its run has ended. The interpreter has no queue; [the shard](2027-01-08-families-and-holds.md)
keeps one for each family. `internal/process/run.go` has the order of work within a run. The inbox is drained between runs, one
message at a time, so that each message's path sees its own variables.

A run is bounded by work, because a bound in time would make the outcome depend on the load again. The price is that a
loop which spins until an input changes a variable no longer works. It gets the incident `RUN_TOO_LONG`.

Deleting the queue was not enough. A pause also showed in these places:

- **Random numbers** were seeded by the journal's version, which pauses advance. The seed now leaves out the *notes*: events such
  as `EXECUTION_PAUSED` and `INPUT_QUEUED`, which may come at any time and change nothing else.
- **Deferred paths** stopped resuming where a step ended. Which of them are resuming is now folded from the journal.
- **The key of an incident** depended on whether its step had been split.
- **The work of pausing** counted towards the run, so a throttled run reached its bound sooner.
- **A throttled timer or signal** must not evaluate anything in its step. It now pauses before it leaves its event, and the
  unthrottled case writes its events in the same order. That is why a cycle schedules its next occurrence first.

## Old instances

`legacy_fold.go` folds the old events, and `legacy_drain.go` runs an old backlog in order, as the rest of a run. Both are frozen.
We did not keep the undoing for these instances, since that would have kept most of what we set out to delete.

We captured 4,027 instances from the tests of `55b86ba7`. All of them fold to the same state under the new code. When run to
their end, 37 differ from what the old interpreter made of them. Chiefly, a message stays with the wait that took it early, and the
result of an element that has ended is not written again. Others differ because the inbox is drained later, because the test lowers
the bound on runs, or because the old outcome was a known issue. The changelog tells operators how to avoid the difference.
`testdata/version1.jsonl.gz` keeps 98 instances, none of them among those 37.

## How it is checked

**`FuzzOnlyTheOrderOfInputsDecides`** gives a random model the same inputs with and without pauses, and skips no kind of input.
We planted six bugs to measure it on its 1,500 seeds.

| Planted bug | Seeds that fail |
|---|---|
| The seed counts notes | 143 |
| The inbox is forgotten after a pause | 27 |
| A pause is charged to the run | 6 |
| Deferred paths stop resuming at a pause | 2 |
| The inbox goes before a decision | 0 |
| A condition's random draws are miscounted | 0 |

The cases of the deleted tests are scripts in `testdata/order`, with their outcomes written out.

**`TestShardsActLikeOneMachine`** runs random models with calls on real shards. Budgets are random, envelopes are lost and repeated, and
shards restart and split. The journals and replies must equal those of a plain engine that has no queue, budget or envelope.
It found these faults in the new shard, which are mended:

- A suspension reset the count of a run's work, and so moved the place of `RUN_TOO_LONG`.
- After a resumption, a later published message could pass a queued input. A wait still counted as owed an earlier message that had gone to another wait.
- Two waits of one instance for one message could reach their mailbox in either order.

Of 14,000 seeds, eight still differ. By their journals, the plain engine is stricter than the guarantees in each. In four, a concurrent request
withdraws a spread call before its child starts. In two, an instance's return extends a time to live. In two, inputs to different items of a multi-instance change places.
