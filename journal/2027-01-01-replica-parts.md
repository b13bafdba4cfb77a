# Splitting a replica into parts

Date: 2027-01-01
Status: current

## The problem

In `internal/raft/replica`, the type that drove Raft embedded the whole group and four more structs, so each of its methods saw about 90 fields.
A replica's state was a combination of booleans, and only the simulation could reach the races of a move. The package had two assertions.

## The decision

Logic that can be decided from a few numbers is now in types that do no I/O and hold no pointer to the replica: `lifecycle`, `proposalQueue`, `readQueue`,
`election`, `backlog`, `fastForwardGuard`, and all of package `handoff`. They have scripts and table tests of their own. Parts that mostly move bytes between
loops own their state, but keep a pointer to their replica or applier: the snapshot sender and fetcher, the observer, the restorer, the mover, the checkpointer,
the write set recorder and the backup writer. The load heuristics are in the files `flow*.go`.

| option | result |
|---|---|
| A package for each part, behind interfaces. | Weighed on paper. It would put interface calls on the path of every write, and the parts that do I/O would need a fake of most of a replica. |
| Make Sealed, Halted and LogOnly the only record of those facts. | Weighed on paper. They are known before Raft starts, and a replica can be both halted and log-only. So the state names the outcome of an opening, and the facts keep their fields. |
| Pure types for the decisions, and plain owners for the I/O. | Chosen. |

## How we know that nothing changed

The simulation's traces, which hash every frame and answer with its time, were the same for 25 seeds before and after. The cost of a shipment was not measured for this change alone.

## What is left

The parts that do I/O are still tested only by the simulation. `Replica` still embeds its configuration and its `session`, which has the six fields that a reopening forgets.
