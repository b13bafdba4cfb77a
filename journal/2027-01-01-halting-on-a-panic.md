# A panic halts one replica, and the operator's order travels through its log

Date: 2027-01-01
Status: current

## The problem

Replicas are deterministic. A bug that one entry sets off ended all three processes, with their other shards, and again at each restart. The only way on was a new build.
The hard part is not the `recover`. It is that all replicas must then change course alike, while none can apply its log.

## How the order gets to the replicas

All but the last were only weighed on paper.

1. **A flag or a file on each node.** An operator who misses one node, or a node that is rebuilt later, makes the replicas differ.
2. **The catalog.** It reaches every node, but at no fixed place in the shard's log, so a replica could apply the entry before it hears. It would also make a shard depend on the catalog.
3. **Skip the command automatically.** Replicas cannot know that the others panicked too, and an acknowledged message would vanish with nobody having decided that.
4. **The shard's own log.** Raft runs on another loop than the shard, so halted replicas can go on voting and committing. The order names an earlier entry, and a replica
   that finds it replays from its checkpoint. A marker row proves to each replica that it, or the source of its snapshot, ran the order in the right place. This won.

A halt is not stored. After a restart the replica panics twice more, halts, and finds any order in its log. So a mended build goes on by itself.

## What is set aside

Skipping a place in the log was the first idea, and is not enough. Routers repeat a request and outboxes repeat mail, so the same command comes again at another index.
A command is therefore known by its request id and fingerprint, or by its outbox key and serial. A timer has no command of its own, so an instance can be set aside too.
That never loads the instance, since loading may be what panics. Terminating it properly would tell its parent, but would fail in just that case.

## What failed

- The leader refused the order for good if a follower had not halted. The simulation killed a follower just before the order, and the leader had not yet noticed. The refusal is now one that the command line repeats.
- A view that panics while it rebuilds would do so before the replay reached the order. A machine's own functions are now held back until the latest order has been applied.

## Checks

The simulation makes one instance's row unreadable on all replicas. A request, a timer, a read and a view's rebuild then panic on it, with restarts and a dead replica in between.
On three real nodes the shard was ready 0.2 s after `millrace set-aside`. Elsewhere the simulation, `verify` and the end-to-end tests count any panic as a failure, by the node's log.

## What is left

- The leader cannot check a replica that is down. If only that one got past the entry, and it led, its answers beyond the entry are lost. That takes a panic which is not deterministic, on two replicas.
- A panic on the control loop, a stack overflow and a lack of memory still end the node.
- A panic while a move is under way has not been tested.
