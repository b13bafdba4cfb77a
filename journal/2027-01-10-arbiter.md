# An arbiter for pairs of faults

Date: 2027-01-10
Status: built, and off by default. It has had one review by reading. [What is left](#what-is-left) is listed at the end.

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

A group has four parties: three replicas, and an arbiter that stores a *note*. That is a term, the position of the last commit that it was told of, and
the replicas' incarnations. Each of these only grows. **Three of the four know of an election or a commit before it takes effect.**

1. **Elections and commits.** Raft is unchanged, but a gate keeps votes and acknowledgements from it until the third replica has answered too, or the arbiter has accepted a note.
   The arbiter is asked after two replicas have stored the thing, so all that it accepts can be found on two disks. A commit waits 5 ms for a third replica that has kept up so far, and not at all for one that has not.
2. **Recovery.** A replica that has not heard from both peers after 0.3 s claims a new incarnation. One peer stores that and testifies, and then the arbiter does. The floor is the later of the peer's log and the arbiter's position.
3. **Forgotten promises.** Answers and notes name the incarnations that their senders know. A vote or an acknowledgement of an earlier incarnation no longer counts, and the arbiter refuses a note that relies on one.
4. **The arbiter never trusts its disk.** After each start it takes the testimony of two witnesses before it accepts anything. So there is no protocol to found, move or delete its record.
   As among replicas, parties that have only restarted may rely on each other, and a disk that is known to be lost needs witnesses. Those also store [the arbiter's incarnation](bugs/2027-01-10-arbiter-on-former-machine.md).
5. **A replica does not trust its mark either.** It may have returned to a former machine, and only one peer and the arbiter may know of the later one. So every start is a recovery, whatever the flags say, and causes an election.
   A fence [had that hole](bugs/2027-01-10-fence-hides-spare-machine.md).
6. **Placement.** The arbiter is one member, which the catalog names with the replicas. A move to the same replicas adds, changes or drops it. It never shares a machine or a zone with a replica where the replicas are apart.

**A cluster of three nodes gets nothing.** It has no fourth party, and on real nodes the same five cases stop with `--arbiter also`. It gets all eight by adding one node with `--arbiter only`.
That holds no replicas, took 5% of a core beside 6,000 shipments a second, and can be added to a running cluster. It must be on a fourth machine, and in a fourth zone if the three have one each.

## Options

| Option | Verdict |
|---|---|
| Trust any disk that is there, as etcd and CockroachDB do | An older copy then loses writes. |
| Gossip how far each log has got | It only narrows the window. |
| The study's arbiter, at which every leader claims its term and every rebooted replica registers | It never forgot in its model, and no leader can be elected while it is down. |
| An arbiter that stores a set of replicas in sync | It was proposed and modelled, in "Propose an arbiter for pairs of faults, with a checked model", but not built; see below. |
| An arbiter that stores a position | Chosen. |
| The same, asked at once with the followers | It saves a round trip, but the arbiter may then know of an entry that only a dead leader has, and the others wait for that. |
| Far jumps of the term instead of incarnations, or a check of the candidate's log | Both fail on paper, if the voter and then the third party forget during one election. |
| One stand-in node for each replica, in another zone | It fails on paper. A and B tell C's stand-in, but B recovers without A by asking A's. |
| A conditional write to the backup's bucket | Not every cluster has one, and a bucket cannot know that it was restored. |

### Why not a set of replicas

In that design a leader records once which two replicas go on alone. Its model found no loss in searches of up to 30 million states, and a review by reading found none either. It found these drawbacks:

- Machines never lose power at the same instant. If the leader notices the first and records a pair, and one of that pair stays down, the shard waits although two sound replicas run. A position shows that they have everything.
- It needs a timeout that stalls commits, and rules for when to drop a follower and take it back. Its model left out the hard part, which is to take one back under load.
- Witnesses must enter the asker's term, so two recoveries can undo each other. Incarnations, which it needs anyway, do that job alone.
- Its model left out a return to a former machine, which on paper loses writes beside a wipe unless rule 5 is added.

It has two real advantages. A long absence costs two notes instead of one for each batch, and a pair that has its note goes on without the arbiter.
A note that says "all of this term, on these two" could add both to the present design.

## The price

**It does not become the default.** The bar was 5% of the score beside a slow follower. The score could not be measured, because the machine's load was between 56 and 79, and most runs without an arbiter missed the limit on latency too.
But the score is bounded by latency, and the median rose in all nine pairs of runs. So we do not claim that the bar is met.

These are three real nodes on a core each, with the generator and the arbiter on a fourth, and one shared disk. The slow follower is stopped for 20 ms of every 40. Runs of 6 s of the main job alternated. No answer was wrong.

| Shipments a second | | A start's median, ms | Worst p99, ms |
|---|---|---|---|
| 6,000, healthy | without | 35, 24, 16 | 434, 93, 64 |
| | with | 41, 43, 45 | 121, 157, 124 |
| 3,000, slow follower | without | 35, 25, 33 | 141, 108, 125 |
| | with | 52, 51, 56 | 172, 169, 1,672 |
| 6,000, slow follower | without | 39, 34, 34 | 625, 168, 131 |
| | with | 63, 49, 56 | 246, 158, 175 |

Two runs refused starts: 7,506 in the first without an arbiter at 6,000 beside the slow follower, and 5,074 in the last with one at 3,000. We did not find out why.
The replicas' CPU time did not rise. The arbiter's count of messages rose by about 400 a second even in the healthy runs, so 5 ms is short for a busy node.

The simulation has no noise. There a link takes 0.5 ms and a sync up to 2 ms. These are the medians of 300 starts in a row, for each of three seeds.

| | Without, ms | With, ms |
|---|---|---|
| Healthy | 9.3 to 9.5 | 10.4 to 10.7 |
| A follower's syncs take up to 50 ms | 9.4 to 9.5 | 16.3 to 16.4 |
| A follower is dead | 10.3 to 11.0 | 16.2 to 16.4 |

There are three more prices.

1. **A shard stops while it lacks a replica and its arbiter.** Of the six pairs among its four nodes, three stop it today, and all six do then. If A and B may commit with nobody else knowing, B cannot recover without A.
2. **A restart causes an election** in each of the node's groups.
3. **The admitted loss gets wider.** Two older copies now lose writes while the third replica is down, and one of the two may be the arbiter's. The evidence of `--state-dir` still applies.

## Is there a design that costs nothing while all is well?

Not for all eight cases. Such a design acknowledges a write as soon as two replicas, say B and C, have it, and before any other party knows. Take two histories.

| | First | Second |
|---|---|---|
| Before | C, the leader, stores an entry. | C and B store it, and the client is told. |
| Then | All lose power, and C stays down. | The same. |
| B returns | on its own disk. | on a copy from just before that entry. |

A, B and any number of arbiters hold the same in both. The blackout case demands that they go on in the first, so they lose a write in the second, with one bad disk. A lease or gossip only bounds how recent the copy must be.
So a third disk must have a trace of each write before its answer. What is left to choose is that disk.

| The third disk | Price while all is well | Verdict |
|---|---|---|
| The third replica's, or else an arbiter's | A commit waits for the slower follower. | This is `--arbiter`. |
| Whichever of those two is quicker, with both always asked | The arbiter gets a message and a sync for every batch of every group. | Not built. It should shorten the wait beside a slow follower, and keeps the first price. |
| A second one on B's own machine, which is never restored | A third sync. | This is `--trust-state-dir`. |
| None, because B's is never restored | None. | This is `--trust-disks`. |

A design for six of the eight does cost nothing, on paper. In those six, B has time to promise beforehand that it will not work with C, or with anybody. If a fourth node held that fence as well as A, either could release it.
It would do nothing for a blackout or for a disk that is lost beside a reboot, which are what large clusters meet, and it would be a third protocol. We did not build it.

Even a free arbiter could not be the default, because of the first price. With nine nodes, two dead ones in different cells stopped two of nine shards, and stop none without arbiters.

## The switches

`--fence-after` [is gone](bugs/2027-01-10-fence-hides-spare-machine.md). The command line still accepts it with a warning, because an upgrade passes the same one to the earlier program.
The other two stay, as the last two rows above. We tried to merge them on paper.

| Option | Verdict |
|---|---|
| Only `--trust-state-dir`, with that folder beside the data for those who trust their disks | They would pay for the third sync. Nor could the flag end a wait that has begun. |
| Only `--trust-disks`, which lets `--state-dir` attest if there is one | A node that starts without a home folder would silently trust every copy. |
| One flag with two values | The mechanism is the same, and the earlier program cannot parse it during an upgrade. |

## An operator's order

A group that has lost a replica and its arbiter cannot commit, and so cannot move. `millrace recover --gone` now has the catalog take the named nodes away as arbiters, in place. That records no loss, since each commit is on one of the two replicas that are left.
The catalog's own replicas drop their arbiter in memory first, as a survivor drops its peers, and repeat the order until it is recorded. The groups get arbiters again by moves.

After an accepted loss, an arbiter's position could lie beyond every log, and the next reboot beside a dead node then waited. So each leader sends one note in its term, and leaves the term if its log ends before that position.

## How it is checked

| Check | Result |
|---|---|
| The eight cases on four real nodes, once with `also` and once with `only`. The blackout takes the fourth node too. | All serve within 1.7 s. |
| The scripts of reboot-beside-dead, lost-disk-beside-reboot and fence-blocks-majority on real nodes, once each | They hold on four nodes with `--arbiter also`. **On three nodes with default flags, all three stand,** and five of the eight cases stop. |
| `millrace verify --duration 150s --rate 10 --seed 3`, which draws arbiters, and the episode `reboot-beside-dead` with `--arbiters` | Every promise held. |
| `go test ./internal/testing/sim -run Arbiter` | It has those eight and a blackout by turns, in both roles. Older and empty disks are caught, also beside an arbiter that is rebooted or wiped. A cluster of three gains and loses an arbiter. |
| The simulation's earlier scripts with older copies, and those of growth, on one seed | They pass with and without `-arbiters`. Most have three nodes, so they mainly show that nothing has changed there. |
| `go test ./internal/testing/sim -run TestSeeds -arbiters -seeds 120` | About 500 runs pass, some of which have too few nodes for an arbiter. The judge expects no progress from two replicas without their arbiter. |
| `go test ./internal/raft/recovery -run Arbiter` | The real state machines exchange late and lost messages. Eight scripts each lose an entry or elect two leaders with one planted mistake, and not without. With `-deep`, 100,000 random runs with 1.5 million commits lose nothing. |
| `promisecheck -seed 71001 -nodes 4 -duration 150s -faults forgetful,twobad,planned,badlog,stale,wipe,reboot,rebootall,reboot2,kill,isolate -hold 0.4 -node-flags "--arbiter also" -rate 15 -story-rate 10 -recover 60s -ops none -ballast 2` | Nothing was lost or wrong in 10,571 requests. **It failed on one timer that was 5.0 s late,** while a replica and the arbiter of its shard rebooted together. That is the first price, which this checker does not know. |

The runs on real nodes, and those of 120 seeds, came before the last change, by which a leader passes the lead on. The arbiter's scripts and 64 further seeds have passed since.

The random runs of the model are weak. With 2,000 seeds each they find only six of the eight planted mistakes unaided, and most of those in two to four seeds. There is no exhaustive search of this protocol, and the model has no moves.

### Fault runs that failed

- **The model's check of progress** found a replica that waited for a peer which had answered once and then died. It now turns to the arbiter there too.
- **The same check** found a replica that had its floor from both peers, and waited for the dead one's uncommitted entries. That is as without an arbiter, and a restart ends it. It now [recovers again by itself](bugs/2027-01-10-floor-outlives-replica.md).
- **`TestSeedsWithMoves -arbiters -seed 1000000002`** had a timer 8 s late before the judge knew of arbiters, and has passed since.
- **`TestADeadRelayCostsNoAnswer -arbiters`** found a leader that kept its lead while it was cut off from its arbiter and a follower was dead. It now passes the lead on.
- **Two of 300 runs of `TestSeedsWithArbiters`** waited for an operator at their end. In one, a wiped arbiter had stored notes while nobody relied on it, so its true disk passed for an older copy. It now stores nothing then.
  In the other, a replica said that all had answered it while its arbiter was down, and the simulated operator put a disk back too soon. The wait now names the arbiter.
- **Eight of 80 scripts failed with `-arbiters`.** Two showed a bug, and the other six still fail, because they demand what an arbiter gives up. None loses anything.

| Script | Verdict |
|---|---|
| `TestAShardThatGoesOnAloneDoesNotDeliverAMessageAgain`, `TestARegionIsLostWithTheCatalogAndTheOtherGoesOn` | No order ended the wait for a replica and its arbiter. They pass now. |
| `TestShardsGoOnWithoutTheCatalog`, `TestALeaderIsReplacedWhileTheCatalogHasNoQuorum` | The first price. The dead nodes are a replica and the arbiter of some shards, which say so. |
| `TestRecoveringTheCatalogCostsNoOtherShardItsDisks`, `TestTheCatalogAcceptsALossOnceAFullDiskHasRoomForTheNews` | The two wiped nodes are also a replica and the arbiter of a shard, and a second replica restarts. That shard waits by rule 5, until it gets an order too. |
| `TestALeadersFailureStallsItsShardsOnlyBriefly` | The second price. In one run of 36 nodes a start also took 392 ms against a limit of 300, which we have not explained. |
| `TestAnAcceptedLossDoesNotCoverADiskThatIsLostLater` | The arbiter ends the wait, so there is no loss to accept. |

## The cluster's time after a blackout

The arbiter narrows [blackout-needs-catalog](bugs/2027-01-10-blackout-needs-catalog.md), but does not end it. The catalog gets an arbiter like any group, so it elects a leader although one of its machines
stays down or has lost its disk, and that leader begins the time. That is the case which was found. With two of its machines down, sound shards still wait.

The arbiter cannot begin the time instead. It cannot tell a dead catalog from one that is cut off, so there could be two times. Any two parties that may begin the time must have a member in common,
so only a quorum that is drawn from the whole cluster removes the dependence on a few machines. That is a separate design.

## What is built

Paths are under `internal/`.

| Part | Files |
|---|---|
| The arbiter, a replica's consultation of it, and the count of answers, as pure state machines | `raft/recovery/arbiter.go`, `consultation.go`, `tally.go` |
| The gate before Raft, the arbiter's record in the node's log, and their messages | `raft/replica/arbiter.go`, `arbiters.go`, `arbitration.go` |
| Placement, and moves that change an arbiter. A drain waits for those. | `cluster/catalog/arbiters.go` |
| `--arbiter also` and `--arbiter only`, and the arbiters in `/api/v1/cluster` | `node/node.go`, `gateway/rest/cluster.go` |
| Liveness with arbiters, for the simulation and `verify` | `tools/verify/check/liveness.go` |

## What is left

1. **Three zones get no arbiter,** which leaves out most large clusters. Since a note only grows, a majority of three independent arbiters, one in each zone, should do, with no Raft group among them. That would also remove most of the first price.
2. Drop a silent arbiter sooner than `--replace-after`, and end the wait for [a floor whose disk is lost](bugs/2027-01-10-floor-outlives-replica.md).
3. Measure the score on a quiet machine. Then try a wait for the third replica that follows the batch interval, and the note for a whole term.
4. Search the protocol exhaustively, with moves. Teach `promisecheck` about arbiters, and try an upgrade with `--arbiter`.
5. Show arbiters in `millrace status` and the console, and add them to the Helm chart.
