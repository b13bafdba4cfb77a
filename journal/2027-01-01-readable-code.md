# Making the code readable for a newcomer

Date: 2027-01-01
Status: current

## The problem

A reading of commit `d6824da`, beside etcd's Raft library and Pebble, found that the layering and the short functions were sound, but that a newcomer could not take the
code over. It was written in a private vocabulary with no glossary, and several words had three meanings. Comments were few, and did not state invariants. Effects
hid in the headers of `if` statements. The files were small, but they were chapters of a few huge types, so no invariant had an owner, and only the simulation could reach the races in `replica` and `router`.

## What was done

- The packages moved into folders by subject, such as `raft/`, `transport/` and `storage/`.
- The field's terms replaced ours, and a [glossary](../docs/glossary.md) defines those that remain.
- A mechanical rewrite gave each line one effect, and a lint test keeps it so. The rewrite put one split assignment in the wrong order, which a test found. Splitting
  `a, b = x, y` is not always safe, because Go evaluates both right sides before it assigns either.
- `Shard`, the [replica](2027-01-01-replica-parts.md) and the engine were split into parts that own their state. Each protocol's comment gives its problem, its invariant and its steps.
- The hand-over of a move (`raft/handoff`) and a replica's lifecycle became state machines, which scripts step through their races.
- The router takes its transport and its replicas as interfaces, so that a test can play the other nodes.

A simulation's trace is a hash of every frame and answer, with its time. The traces of 50 runs (25 seeds, and 25 more with write sets) were identical before and after:

    go test ./internal/testing/sim -run Traces -seeds 25 -traces FILE

That comparison applies to the restructuring commits. Other commits between the two columns below change behaviour on purpose.

## The count

One throw-away program counted both commits, over all Go files that are neither tests nor generated. The figures for etcd's Raft and Pebble come from the earlier
reading and were not counted again, so they are only roughly comparable.

| | etcd's Raft, Pebble | `d6824da` | `1b20fa4` |
|---|---|---|---|
| Lines | | 65,269 | 77,443 |
| Function length in lines: median, 90th percentile, longest | 90th percentile: 32, 41 | 8, 20, 97 | 8, 21, 97 |
| Assertions in 1,000 lines (and their number) | 6.5, 12.6 | 0.8 (55) | 1.5 (116) |
| in `replica` | | 1.2 (5) | 3.8 (23) |
| in `router` | | 0 | 1.8 (1) |
| in `mesh` | | 0 | 1.3 (1) |
| in `engine` | | 0 | 0.6 (2) |
| in `shard` | | 0.5 (2) | 2.6 (17) |
| Comment lines among the lines that are not blank | 30%, 26% | 10.2% | 12.4% |
| Assignments in the header of an `if` or a `switch` | 1, 26 | 267 | 0 |
| Tuple assignments | 1, 87 | 533 | 16 |
| Types with the most methods | 43, 172 | `Shard` 219, `process.Runner` 124 | `process.Runner` 136, `sim.world` 108 |
| Methods of `Shard` | | 219 | 37 |
| Most fields in view, outside `testing/` | | `replica.run` 102, `Engine` 67 | `Engine` 52 |
| Most fields in view, in `replica` | | `run` 102, `group` 53 | `Host` 42, `Replica` 41 |
| Statements of `replica` that its own tests cover | | 2.1% | 7.6% |
| Statements of `router` that its own tests cover | | 0% | 96.8% |
| Numeric constants in the core | | 336 | 380 |

An assertion is a call of `panic`, or of a function whose name begins with `assert` or `invariant`. That includes panics which only pass an error on. A header's assignment is any but `:=`,
including `++` and `--`. A tuple assignment is `=` with several values, whether related or not. The lint test allows those only in exchanges and in the clauses of a `for`.
A type's fields in view include those of the structs that it embeds. The core is the Raft, transport, shard, engine, catalog, dispatch, store and node packages. Its numeric constants, without
enumerations by `iota`, are an upper bound on the tuning constants, because they include table numbers and sizes of formats.

The earlier reading counted a little differently, and had 9% comments, 232 headers, 90 fields, about 240 tuning constants and no assertion in `replica`.

The hidden effects and the two huge types are gone, and the router is tested alone. Assertions and comments are still far below etcd's Raft and Pebble, and the constants have grown.
The logic that left `replica` is covered well (92.8% of `raft/handoff` and 81.7% of `raft/recovery`), but what stayed is still tested mostly by the simulation.

The changes cost nothing that can be measured. `millrace bench shipments --residents 10000 --rate 5000 --duration 15s` ran on one machine with eight cores, three times for each build and in turn.
A shipment took 430, 422 and 430 µs of the nodes' CPU time before (`f0dd7f8`), and 405, 444 and 416 µs after. Fifty simulated runs left the same traces before and after.

## A first reading

A reader who knew Go, Raft and BPMN, but not Millrace, followed four requests from the README and the architecture, and compared each with a script in
`internal/shard/testdata/scripts`. The reading covered the REST gateway, `engine`, `shardhost` and `shard`. For `router` and `replica` it relied mostly on their opening comments, and it did not enter `mesh`, `wal` or `process`.

**A start** (`ids_of_starts`). `frontend.write` puts the definition into a command, and hashes the business id or the request id to a slot. The router takes it to that slot's
leader, which batches it into a log entry. Once that is committed, `startTable.start` looks for the request id. It gives the first answer again, or runs the instance to its first wait and
has `instanceTable.record` append the step to the journal. `leaderState.committed` replies.

**A timer** (`timers`). Opening the wait writes a row that is keyed by its due time. When the first is due, the leader's `timerScheduler` proposes a `Work` command.
`timerQueue.fireDue` fires what is due by the earlier bound of the entry's timestamp, and the same commit deletes the row.

**A message** (`message_round_trip`). `mailboxTable.publish` stores it on the shard of its correlation key, where the instance's subscription arrives as an envelope. The mailbox
makes one offer at a time to each process. The instance journals `MESSAGE_RECEIVED`, and answers with a subscription update. A repeated offer is answered again, but not taken again.

**A signal** (`signal_directory`). `signalDirectory.broadcast` sends an envelope to each shard that has registered for the name, and is acknowledged when all have logged it. Each
delivers it in batches, and a command that would move an instance first delivers what that instance is owed.

The package comments of `engine`, `shard` and `replica` led to the right place each time. These places did not:

| Where the reader got lost | What was done |
|---|---|
| The architecture gave an entry "a timestamp", but the code has two bounds, which `shard` calls `Passed` and `Now`. | The architecture and `Shard.Begin` say so. |
| A command that is put off "is repeated", but nothing said by whom. The round trip for a missing model was not in the path of a start. | Both are described. |
| The path of a timer named no file, and the other paths named patterns that match many. | Each names where to begin, and a script. |
| "Snapshot" in `shard/journal.go` is not the glossary's snapshot. | The glossary has "instance snapshot". |
| "Span" was a range of slots, and also both a size and a buffer in the journal's code. | The latter are `replayBytes` and `replayBuffer`. |
| "Unasked" was an instance without a request id, and also a job that the shard's own work created. | The first is now `createWithoutRequest`. |
| `ask`, `bind`, `wanted`, `home` and `taken` in `engine` said too little. | They have longer names. |
| `Backlog.Delivering` is also true during the repair after a split. | A comment says so. |
| The glossary lacked annex, budget, effect, interest, receipt and span, and claimed one meaning for each word. | It has them, and lists the five words that still have two. |

## What was left, and why

- Only `rows` became a subpackage of `shard`. The other parts call each other in cycles: for example, a mailbox starts an instance, whose end is reported to the mailbox. They are types in one package, and
  all embed the same `state`, so nothing but convention keeps a part out of another's tables.
- The load heuristics were gathered in `raft/replica/flow*.go` but not tidied, since they are to be replaced. `shardhost/timer_scheduler.go` belongs with them, and still says "group" for a run of batches.
- The JSON member `trouble` of a replica's status keeps its old name, because clients read it. The Go fields `Trouble`, `Vouches` and `JobChange.Unasked` are also of the old vocabulary, as is
  "taker" in the contract and in the names of `verify`'s checks. The last pass changed only comments and unexported names.
- `process.Runner`, with 136 methods in 31 files, is now the largest type, and it has grown. It was not split.
- "Call", "host", "message", "parked" and "snapshot" each have two meanings or more. Renaming them would touch exported names in many packages.
