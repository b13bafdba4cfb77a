# The shard's packages

## The problem

`shard` had 14,800 lines in 94 files of one package. Its 34 parts named each other in their fields, and the lowest
ones, such as the journals and the outbox, called the highest. Nothing said who may write a table: seven parts read the
outbox's rows, two besides the outbox wrote them, and families wrote into the table of timers.

## The decision

There are fourteen packages below `shard`, in layers that the lint test enforces. A script moved the declarations,
after about 25 calls had been turned round by hand. The fixed log, recorded before the change, gives the same rows after it.

- The parts that only route (envelopes, inputs, sweeps, the process's host) are `shard` itself, and need no wiring.
- A lower part reaches a higher one in six places: `families.Taker`, `families.Alarms`, and four functions (after a
  step, when a fan-out's hold ends, to deliver local envelopes, and to delete a mailbox's row with a kept id).
- A table, or a kind of row in the annex, may be *named* by one package only. That needs no list of owners, and covers
  reads too. The exceptions are the two files that say how all tables split and convert.

## Options that were not taken

| Option | Why not |
|---|---|
| A store for each package, which checks the table of each write | The parts share one store through their state. It would add a check to every write, and catch only what tests run. |
| Lower parts return what happened, everywhere | A step is recorded in about twenty places, and each would have had to pass the result on. One function does that. |
| Callers use the parts directly | The leader could then write outside a commit. `shard/exports.go` lists what it may ask. |
| One package for journals and families | They have no cycle once a step's consequences are passed on by `shard`. |

## What it cost

Package clauses, imports and the comments on exported names added about 300 lines, although six small parts went.
The tests stayed in `shard`, so about fifty limits and helpers are exported only for them.

## The core did not get smaller

The new core was meant to bring `shard`, `process` and `engine` under the 30,800 lines of source that they had at `55b86ba7`.
By name they now have 30,100, but only because 4,700 lines moved out of `engine`. Counted with those, they have 34,700 at `ae02345e`.

| | `55b86ba7` | `ae02345e` |
|---|---|---|
| `shard` and its packages | 13,100 | 16,400 |
| `process` | 12,700 | 12,300 |
| `engine`, and what moved to `frontend` and `cluster` | 5,400 | 6,100 |

The horizon, the barriers' rounds, the fallback broadcast and the predictions are gone. But families, holds and retained signals are new, and so are the
conversion of the release's rows, the folding of its journals, and searches that merge on the nodes. Messages and signals have 5,800 lines between them, which is where a further cut would have to begin.
