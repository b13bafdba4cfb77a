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
