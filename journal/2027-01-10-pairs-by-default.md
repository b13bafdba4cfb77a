# Getting through pairs of faults by default

Date: 2027-01-10
Status: proposed. It has no model and no measurement. [A review](runs/2027-01-10-review-of-two-designs.md) upheld the proof, but found losses in rule 2, and more cases that stop than this entry claims. Do not build rules 2 and 3. It would extend [the arbiter](2027-01-10-arbiter.md).

## The problem

With default flags, five of eight everyday pairs of faults stop a shard although two sound replicas run. The arbiter ends those, but it is off, it does nothing over three zones,
and a shard stops while it lacks one replica and its arbiter. We want three things of every cluster with four machines or more:

1. It gets through all eight cases, among them a blackout after which one machine stays down.
2. No case stops that works without arbiters today.
3. One older copy of a disk never loses an acknowledged write.

## The three cannot all hold

Take the replicas A, B and C, and let X stand for all the other machines.

| | First history | Second history |
|---|---|---|
| At one instant | C and X die. | All lose power. |
| Then | A and B acknowledge a write, as they do today. Later A dies, and B is put back on a copy from that instant. | Nothing happens. |
| In the end | B, C and X start. | B, C and X start. |

B, C and X hold the same in both. By 1 they serve in the second history, so they serve in the first, without the write. That breaks 3, unless A and B wait in the first, which breaks 2.
A lease does not help, since X cannot tell afterwards whether it died alone.

So some case must stop, and safety comes first. The design makes that case as small as the proof allows: **a replica and too many arbiters fail within about a second of each other.**
On four machines that is one replica and the fourth machine. From five machines on it takes three machines, and over three zones it takes more than a zone.
Faults that come one after the other never stop a shard that goes on today.

## The design

The invariant stays: before a commit or an election takes effect, it is known to a party that any recovery will hear from, beside the two replicas that have it.

1. **A group has up to three arbiters,** on machines that hold none of its replicas, and over as many zones as there are. Each is today's arbiter. They do not talk to each other, since a note only grows.

   | Spare machines | Arbiters | A note needs | A recovery hears from |
   |---|---|---|---|
   | 1 | 1 | 1 | 1 |
   | 2 | 2 | 1 | 2 |
   | 3 or more | 3 | 2 | 2 |

   Each row has every note meet every recovery. With three zones, the loss of one takes a replica and an arbiter, and leaves enough for both.
2. **A note can cover a term.** If the third replica has been silent for a second, the leader notes "all of this term, on A and B". It then commits with B alone, and needs no arbiter until the term ends.
   A recovery that meets such a note must hear from the other one of that pair. So a dead replica costs one note, and arbiters may fail afterwards.
   But A's reboot beside a dead C needs only B, while the loss of A followed by a reboot of B waits. That is a third fault, with one replica's evidence left.
   The leader ends the cover by a note with a position, once C has caught up. Before that second has passed it notes positions, as today, so that a blackout whose machines die a moment apart leaves no cover.
3. **Silent arbiters are dropped in place.** After a second, the leader logs a smaller set, which counts once all three replicas have stored it. A group with none behaves as it does today.
   A recovery that hears from a peer learns the set from it. Sets change by one arbiter at a time, and the old set counts too until the new one has a note.
4. **A restart causes no election** where the replica's mark shows the same boot and both peers answer. Today's rule 5 makes every start a recovery, which is the second price.
5. **Placement has one rule.** An arbiter is chosen only if no zone or machine can then stop a shard that it could not stop before. The catalog's tests check that on random layouts by trying each zone and each machine.
   On four machines in two zones that may leave a shard without one, and `status` then says so.

## What it costs

A commit waits for the slower follower, or 5 ms and then for a note. That was 1.1 ms in the simulation, and 6 to 27 ms of the median on busy real nodes. The wait should follow the batch interval, and has to be measured on a quiet machine.
Notes of all groups that share an arbiter go in one frame, and a cell's groups share their arbiters, so a node gains at most six peers.

## Options

| Option | Verdict |
|---|---|
| Make today's arbiter the default | It stops three more pairs of machines, for as long as they are down, and does nothing for three zones. |
| Five replicas | They get through every pair, but store and send two thirds more, and need five machines. |
| Go on alone after a timeout when no arbiter answers | It keeps 1 and 2, and gives up 3 in the first history above. |
| `--trust-state-dir` by default | It costs nothing, but a machine that is restored whole then loses writes. |
| A Raft group of arbiters | It adds elections and a recovery of its own, and a note needs no order. |

## The other parts

These do not depend on the arbiters, and come first.

| Bug | Rule |
|---|---|
| [live-shards-unreachable](bugs/2027-01-10-live-shards-unreachable.md) | A bypass is kept only by a node that answers on it, and any node whose echo is overdue asks for direct replies. A seeded test checks on random partitions that nodes which can reach each other do. |
| [dead-node-never-given-up](bugs/2027-01-10-dead-node-never-given-up.md), [new-arbiter-replaces-nobody](bugs/2027-01-10-new-arbiter-replaces-nobody.md) | Any node that is in touch with the catalog may give up one that it watches, whatever either holds or leads. |
| slow-pair-late | A new leader puts its due timers into its first entry, and reads the clocks while it asks for votes. That saves two of five round trips. |
| child-incident-waits-for-parent | The parent's `hasIncident` is a view, and may lag. The child's reply stops waiting for it. |
| timer-waits-for-signal-shard | A timer waits only for a late wait that it would end. |
| intake-needs-catalog | `connect` goes on with what it knows. A deployment that changes a connector waits for the running copies, or names those that it has not reached. |

## Steps

1. Build the other parts, each with its test.
2. Search today's protocol exhaustively, with one older copy, one wipe, reboots and a move. It has only had random runs.
3. Add rules 1 to 4 to that model one at a time, and show that the search catches each when it is broken. Rule 3 is the likeliest to be wrong.
4. Have the model and the proof above reviewed.
5. Build it behind `--arbiter`, teach both checkers the one case that stops, and measure it.
6. Make it the default, and state that case in the guarantees.
