# The journal is the instance

Date: 2027-01-01
Status: current

**Problem.** Storage is most of a shipment's cost, and each of its five steps runs on three replicas.
Storing both state and history would write the variables twice, and rewrite them at every step.

**Decision.** Only the journal is stored, and loading an instance folds it; a long one gets a
snapshot. One function, `Instance.apply`, changes state, live and on replay. The tests check after
every step that the live, the replayed and the restored instance give the same snapshot, and that a
restored one takes the same next step, byte for byte.

## What keeps it small
- A step has one header: length, format version, time, request id and receipt. Looking for a
  repeated request hops from header to header.
- An event is a kind, an element's index and a bit set of the fields present. Tokens and waits are
  named by their distance in versions, keys by xor with the instance's, due times by their distance
  from the step's time. Names that the model fixes are left out.
- What follows from the model is not stored: completing an element takes its flows and closes its
  waits. The price is that the numbering of elements and flows is a stored format.
- What follows from an expression or from the rules of propagation is stored. Replay runs no FEEL,
  so fixing FEEL cannot change an old instance, and a reader can fold variables without the model.
- No event needs an earlier one to be shown, so a page of a journal decodes alone. For that, each
  step has an absolute time (6 bytes) and each event its element (1 byte).

Variables stay in the bytes that they came in. A scope is a stack of those documents until it has
too many (at first 6 or 2 KiB; [since raised](steps.md)), and then an index, so a step's cost does not grow with the history.

## Numbers
`BenchmarkShipment`, on a busy shared Xeon. The journal has 835 bytes, of which 545 are variables.

| | five steps | fold of all five | allocations |
|---|---|---|---|
| first version | 8.9 µs | 5.0-5.6 µs | 35 and 25 |
| now | 6.8-7.6 µs | 2.7-3.9 µs | 29 and 19 |

Two changes were made together. The decoder kept its place by reslicing, which is a pointer write,
and write barriers were a fifth of the fold's profile; it now keeps an offset. And the next element
reuses the last one's token. Protobuf events and a map of variables were not built or measured.

## What went wrong
- A step's work is counted, and past a limit the rest waits behind a timer. At first a request's own
  bytes counted too, so a 1 MiB request paused its instance before the next element.
- FEEL did not say how much of its budget an evaluation used. With a flat charge, an endless loop
  around a nested filter over 300 numbers made one step take 2.4 s. Expressions that can loop were then
  charged a tenth of a step each, and that step took 0.1 s. That was a guess from the source text: it
  paused cheap loops too soon, and missed a costly built-in function. FEEL's own steps are counted now.
