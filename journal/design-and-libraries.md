# Why this design, and these libraries

Date: 2027-01-01
Status: current

## Problem

One binary must carry 80 million live instances on hundreds of small machines, with throughput per
node that does not fall as nodes are added, and be testable well enough to be trusted.

## Libraries

Measured in spikes before any engine code, on pinned single cores, with three replicas and fsync.

| choice | against | why |
|---|---|---|
| etcd's Raft | Dragonboat | With a shared log and packed entries it took 2.5 µs a command against 7.5 to 14. Dragonboat 4 was never released, pins a 2022 Pebble, and cannot split a group. |
| Pebble | PostgreSQL or FoundationDB under all shards | Either is the choke point that we must not have. |
| grpc-go streams | unary calls, connect-go | 1 to 3 µs an item on a stream against 16 for a unary call, and 52 with connect-go. Between nodes it later gave way to [plain TCP](mesh.md). |
| our own BPMN and FEEL | | No usable Go library was to be had under a fitting licence. |

## Three measurements that shaped the rest

1. **Raft costs per turn, not per command.** At 30,000 commands a second a free-running loop took 61%
   of a core, and one with a least turn of 5 ms took 21%. So a leader packs all waiting commands into
   one entry, and the mesh packs all messages for a peer into one frame.
2. **The LSM was over 80% of a shipment's cost.** So writes wait in memory for a checkpoint
   ([write-back-store.md](write-back-store.md)), an instance is one row
   ([journal-format.md](journal-format.md)), large rows are keyed by age so that compaction rarely
   meets them again, and the Raft log is not in Pebble ([raft-log.md](raft-log.md)).
3. **Peers are the hidden cost of scale.** The same traffic over 63 peers instead of 2 lost 77% of a
   one-core machine's throughput. So replicas live in cells of three. Forwarded requests and mail still
   go straight to each leader, which is the next thing to change.

## Loops instead of goroutines

A simulation can only replay code whose scheduling it controls. We could have kept a pure core for
each part and written the shell twice, but the bugs of a distributed system are in that shell. So all of
it is written against `loop.Runtime`, and the simulation runs the same routing, recovery and dispatch as
production. The price is callbacks where a goroutine would have blocked.

Raft itself draws its election timeout from `crypto/rand`. We never tick a follower, and call
`Campaign` and `ForgetLeader` on a clock of our own. That also gave us a place for what Raft does not
know: slow disks, and who ought to lead.

## One Pebble for each replica

The first sketch had one Pebble for a node. With one for each replica, a snapshot is a folder swap, a
damaged file costs one shard's copy, and replicas checkpoint independently. A node has 3 to 12, which
share a block cache. That would be wrong with hundreds of shards on a node; we chose few and large ones,
because they also batch better and keep a signal's directory short. This was reasoned, not measured.
