# An arbiter for pairs of faults

Date: 2027-01-10
Status: proposed

Only a model exists, in `internal/testing/models/arbiter`. The engine does none of this, and the price has not been measured.

## Problem

A replica that has rebooted cannot tell its disk from an older copy, so it [waits for both peers](2027-01-01-disk-recovery.md). A study of `a46fcb10` ran eight everyday cases
on three real nodes, once each. Five stopped shards that had two sound replicas running.

| Case | Default flags | `--trust-state-dir` |
|---|---|---|
| One pod is replaced; one is evicted, or two are rolled, beside a dead node | serves within 1 s | the same |
| A machine crashes and [reboots beside a dead one](bugs/2027-01-02-reboot-beside-dead.md) | stops | 0.3 s |
| A pod is evicted, and another node dies before it is back | stops | 0.4 s |
| Two pods are evicted, and one stays pending | stops | 0.2 s |
| All lose power, and one stays down | stops | 1.4 s |
| [A disk is lost while another node reboots](bugs/2027-01-09-lost-disk-beside-reboot.md) | stops | 0.3 s |

Three machines cannot do better. B and C cannot tell whether B has only rebooted, or has committed with A and then been restored. A fourth party can, if A and B must tell it before they commit alone.

## The protocol

A group has four parties: three replicas, and an arbiter that stores a term, a note and the incarnations, but no log. **Every decision takes three of the four.**
Any two decisions then share two parties, so one of them may forget. The arbiter is needed only while a replica is missing.

1. **Election.** A candidate wins a vote as in Raft. Before it sends anything, a third party must enter its term, whatever that party's log holds. This is the other replica or the arbiter.
2. **Commit.** An entry is committed once all three replicas have it. Or else it is committed once two have it, and both they and the arbiter have stored a *note* of this term that names those two as the in-sync set.
3. **Notes.** A leader writes a note only when all its members hold its log, and stops using the one before. So the members of the latest note hold all that is committed. An absence costs two notes, and a request none.
4. **Recovery.** A party that has rebooted moves itself and two witnesses to a term above all three. It takes their latest note, and the longer of their logs is its floor, as today.
   If one witness is the arbiter, the other must be in the in-sync set. As today, rebooted parties may be each other's witnesses, but a disk that is known to be lost is no witness, and needs two that run.
5. **Incarnations.** An election or a recovery fails if its second answer shows that the sender of the first has rebooted since. A recovery brings back what the witnesses know of that.
6. **The arbiter** recovers by rule 4, from any two replicas. A group of which it has no record counts as a lost disk. So there is no protocol to found, move or delete a record.
7. **Moves and splits** need no rule. Each successor is a new group with its own record, and a fork does not prove a disk. A move is also how a group changes its arbiter, or does without one.

### Who the arbiter is

This part is argued, and not modelled. One node will not do in three zones, because it shares a zone with a replica, and the loss of that zone would stop the shard.
So the arbiter is a small Raft group in another cell, which spans the zones. Each cell has one. An operator's `recover` or a restore marks all its records as lost.

- It has no arbiter itself, and keeps today's rules. Otherwise the loss of a zone would leave every group waiting for a note from another that is waiting too.
- Its entries carry no time, and each replica stores its address, so that it works without the catalog.
- A single node can be the arbiter if it fails apart from all three replicas. That serves clusters of one cell with four or five nodes.

**A cluster of three nodes has no fourth party.** The five cases above stay as they are there, until it is given a fourth process.

## Options

| Option | Verdict |
|---|---|
| Trust any disk that is there, as etcd and CockroachDB do | An older copy then loses writes. |
| Gossip how far each log has got | It only narrows the window. |
| The study's arbiter, at which every leader claims its term and every rebooted replica registers | Its model found no loss in 13.2 million states, with two elections and two reboots, and caught three planted mistakes. But that arbiter never forgot. While it is down, no leader can be elected, so it needs a further protocol by which all three drop it. |
| Three of four | Chosen. The same rules cover an arbiter that is down, new or has forgotten. |
| No incarnations: a candidate gets its term from the arbiter first | It fails on paper once the arbiter may forget. The arbiter and then the voter recover from each other and the third replica, and none of them knows the term. |
| One stand-in node for each replica, in another zone | It fails on paper. A and B tell C's stand-in, but B recovers without A by asking A's. |
| A conditional write to the backup's bucket | Not every cluster has one, and a bucket cannot know that it was restored. It could be added for small clusters. |

## How it is checked

The search tries every order of the steps within a budget. A fault is a reboot, a wipe or an older copy, of any of the four parties. Replication, commits, second answers and forks are unlimited.
Each run begins with a healthy group that has a leader. In every state it checks these:

- No acknowledged entry is lost, and no term has two leaders.
- With each party dead in turn, the other three can acknowledge a new write if two of them are verified, or if none has a bad disk. If the dead one is a replica, then both others must
  be verified or in the in-sync set, or one must be both.

| Elections | Writes | Notes | Faults | Recoveries | Also | States | Runs |
|---|---|---|---|---|---|---|---|
| 1 | 1 | 1 | 1 | 1 | | 310,774 | by default |
| 0 | 1 | 1 | 2 | 1 | | 50,491 | by default |
| 1 | 0 | 1 | 1 | 1 | a seal | 485,299 | by default |
| 1 | 1 | 1 | 2 | 2 | | 11,425,956 | with `-deep` |
| 2 | 1 | 2 | 1 | 1 | | 30,108,888 | with `-deep` |
| 0 | 1 | 1 | 3 | 3 | | 7,275,590 | with `-deep` |
| 2 | 0 | 1 | 1 | 1 | a candidate skips terms | 5,315,281 | with `-deep` |
| 1 | 1 | 1 | 1 | 1 | a copy from any moment | 5,133,981 | with `-deep` |
| 1 | 0 | 1 | 1 | 2 | a seal | 1,640,896 | with `-deep` |
| 1 | 0 | 1 | 2 | 1 | a seal | 3,681,660 | with `-deep` |
| 2 | 0 | 1 | 1 | 2 | a seal | 27,151,061 | with `-deep` |

Each election also writes an entry, and the check of progress adds recoveries and an election of its own. Except in one row, an older copy is the disk's first state.
The bounds are small, so random runs go on to 5 elections and 8 faults. There are 1,500 by default, and 300,000 with `-deep`, which took 12.5 million steps.
The default tests take 8 s of CPU time, and the deep ones 10 minutes. Twelve scripts name the everyday cases, of which four must wait. `make soak` passes `-deep`.

### Counter-examples

The search found none against the rules above. Each row here is a planted mistake that loses an acknowledged entry. The test names the faults, elections and writes, and the search finds their order.
It finds nothing in the same steps without the mistake. A leads at first, X is the arbiter, and "B turns to C" means that B is wiped, recovers from C and X, and votes for C.

| Mistake | How the entry is lost |
|---|---|
| A pair commits before the arbiter has its note | A and B commit, and B turns to C. |
| A pair commits before the partner has its note | X is wiped, and recovers the former note from B and C. B turns to C. |
| A note names a replica that lags | A declares all in sync before C has the entry. B turns to C. |
| The arbiter takes a note of an earlier term | B acknowledges and turns to C. A's note then reaches X, and A commits. |
| A witness keeps its term | The same. |
| A replica outside the set speaks for the absent one | A and B commit, and B turns to C. |
| A voter ignores its floor | B is wiped, recovers from A and one other, and votes for C. |
| A confirmation is not stored | C leads a high term by B's vote. B is wiped, and commits with A in a lower one. C overwrites that. |
| An answer of an earlier incarnation counts | The same, but C is confirmed only afterwards. |
| A recovery does not bring back the incarnations | The same, and X is wiped in between. |
| An empty disk believes a rebooted one | X is restored and B is wiped. B believes X's former note. |
| The arbiter trusts its disk | X is restored, and B turns to C. |
| The arbiter recovers its term but not the note | X is wiped, and B turns to C. |
| The arbiter takes a dropped record for a new group | A and B commit the seal, and X drops the record. B turns to C, which revives the parent. |
| A fork proves a disk | In a successor, B is restored to before its fork, forks again and votes for C. |
| The halves of a split share a record | One half declares all in sync while the other has a pair. B turns to C. |

Two more cases show that today's rule fails the check of progress, and that two older copies lose an entry, as the guarantees admit.
In a trial with no steps named, the budgets above found 17 of the 18. The lost incarnations take two elections, two faults and two recoveries, which only their named case reaches.

### Wrong guesses

- We expected two faults and one recovery to show that the partner must store the note. A search of 5.3 million states found nothing, because it takes two recoveries. So a clean search says little beyond its budget.
- We first kept the study's rule that a replica may rely on a rebooted peer only if both are in the set. We could build no loss without it, since nobody relies on a replica outside the set. The searches above run without it.
- We hoped that random runs would find the planted mistakes unaided. With 6,000 seeds each they found 14 of the 18. They missed the three that need a late answer or note, and the witness that keeps its term.

### What the model leaves out

- **Messages.** An answer can be late, but a request arrives at once or never. A replica gets a whole log at a time, and only whole logs are committed. Under load a note cannot wait for the whole log, so the engine must wait for what is committed, and that form is unchecked.
- **Numbers.** Incarnations are reduced to who knows of a reboot, and a recovery learns its witnesses' terms in one step. States are compared by hashes of 64 bits.
- **Both sides of a move at once.** The search stays with the parent or follows one successor, so a split is a move whose sibling can only write a note. A successor's first state is one entry. Founding, observers and abandoned moves are left out.
- **Time.** Progress means that a way forward exists. Two recoveries can undo each other's terms, so the engine needs a back-off.
- Reads, leases, snapshots, damaged logs, high-water marks, a return to a former machine, the planned stop, `recover`, the inside of the arbiter's group, and turning all this on in a running cluster.

## The price

1. **Commits wait for the third replica for a while.** A commit takes as long as the slower follower, up to a timeout. Then the leader pays one round to its partner and one commit at the arbiter.
   A follower that stalls therefore stalls its shards once, and one that is slow just below the timeout slows them for good. A leader should judge by a follower's recent lag, and take it back only after a quiet time.
   An election takes one more round. It becomes the default only if it costs at most 5% of the main job's score.
2. **A shard stops if it lacks a replica and its arbiter together,** unless its leader already has a note. Today it would go on. No design avoids this: if A and B may commit with nobody else knowing, B cannot recover without A.
   It takes three dead machines, or two and a reboot, but it makes a shard depend on another cell, and the guarantees must say so.
3. **The admitted loss gets wider.** Today, two older copies lose writes only if the third replica shows nothing. Now they also do while it is down, and one of the two may be the arbiter.
   That is the same to the survivors as a blackout after which one machine stays down. The evidence of `--state-dir` still applies.

Some cases still wait, and must. One is a blackout after which a member of an in-sync pair stays down. Another is a blackout after which both a shard's cell and its arbiter's lack a machine.
By calculation, if 1% of 400 machines stay down, 0.12 cells wait instead of 4. If a whole zone stays down, all still do.

## The flags

| Flag | Becomes |
|---|---|
| `--fence-after` | It goes. A note does its job, and the returning replica needs no release, which ends [fence-blocks-majority](bugs/2027-01-02-fence-blocks-majority.md) for a group with an arbiter. The fence of a [planned stop](2027-01-08-planned-stop.md) stays for the others. |
| `--trust-disks` | It goes. The upgrade step is to add a fourth node, or to set `--trust-state-dir`. |
| `--trust-state-dir` | It stays as the only switch, for [clusters of three](2027-01-08-vouchers.md) and for the cases that still wait. |

## The cluster's time after a blackout

The arbiter narrows [blackout-needs-catalog](bugs/2027-01-10-blackout-needs-catalog.md), but does not end it. This is argued. The catalog gets an arbiter like any group, so it elects a leader although one of its machines
stays down or has lost its disk, and that leader begins the time. That is the case which was found. With two of its machines down, sound shards still wait.

The arbiter cannot begin the time instead. It cannot tell a dead catalog from one that is cut off, so there could be two times. Any two parties that may begin the time must have a member in common,
so only a quorum that is drawn from the whole cluster removes the dependence on a few machines. That is a separate design.

## The order of work

Paths are under `internal/`.

| Step | Files |
|---|---|
| 1. Measure the first price with no arbiter: hold back a follower's acknowledgement from Raft until the other's has come, or a timeout. Run the main job with and without a slow follower, and stop here if it costs over 5%. | `raft/replica/acks.go`, `leader.go`, `slowness.go` |
| 2. Put notes, confirmations and the fourth party into the pure state machines. Their own exhaustive search has real messages and numbers, so it closes the first two gaps above. | `raft/recovery/machine.go`, `types.go`, `incarnation.go`, `exhaustive_test.go`, and a new `raft/arbiter` |
| 3. Host the arbiters and place them. A move names its successors' arbiters, so existing groups get theirs by a move, behind a cluster version. | `cluster/catalog/cells.go`, `placement.go`, `moves.go`, `shardhost`, `raft/replica/successor.go`, the protobuf sources |
| 4. Connect the replica: store the note, and hold back the winning vote until it is confirmed. Give the catalog an arbiter too. | `raft/replica/election.go`, `recovery.go`, `probes.go`, `readiness.go`, `override.go`, `raft/wal` |
| 5. Draw these faults, with the loss of a zone and a blackout, on four and six nodes. | `testing/sim`, `tools/verify/faults` |
| 6. Remove the two flags, and rewrite the guarantees and the known issues. | `raft/recovery/fence.go`, `cluster/identity/disks.go`, `node/node.go`, `engine/engine.go`, and the command's `node.go` |
