# An arbiter that returned to its former machine vouched for a replica that had too

**Found by** [an independent check](../runs/2027-01-10-check-of-disks-arbiters-and-documents.md), on real nodes.

**How it showed.** The arbiter X moves to a spare machine. C goes down, B moves to a spare machine, and commits with A. With A down, B and X return to their former machines, and went on with C without those writes.

**Cause.** Only A and the spare's X knew of B's later incarnation, and nobody knew that X had moved. Its former record passed for one that had only restarted. The model never had two older disks at a time.

**Fix.** At each start the arbiter raises an incarnation of its own twice, and two witnesses store each step before it accepts a note. Replicas pass it on in their reports and name it in their questions.
An arbiter that hears of a later one has lost its record. It takes a step only once two witnesses have the present one, so no disk can count ahead by restarting, and the count needs no mark.
It fits in the first of a replica's four stored words, which leaves 24 bits for a fenced node's id.

| Option | Verdict |
|---|---|
| Believe only an arbiter that is a witness | Three of four could then not return from a loss of power, which is what an arbiter is for. |
| Believe it only if it knows the asker's incarnation | It would stop a group whose arbiter had merely been down, and B's former incarnation is the very one that X's former disk knows. |
| An incarnation for the arbiter | Chosen. A start takes it two more round trips and syncs. |

**A second loss,** which the extended model found at seed 2290, and which we did not try on real nodes. X is down. A moves and takes B's testimony, B moves, and B's empty disk confirms A's claim. Both former disks then know of nothing, and go on with X.
In a group with an arbiter, a replica that does not run yet now drops the testimony of a peer that turns out to have lost its disk.

**Tests.** `TestTheFormerMachinesOfAReplicaAndItsArbiterLoseNothing` in the simulation, and in the model two planted mistakes and `TestOnlyTheDiskThatTestifiedConfirmsAClaim`.
`TestAnyPartiesMayReturnToFormerMachines` found nothing in 24,000 seeds. It is weak, since in 2,000 it found one of the two mistakes once, and the other never.
Its first form failed at seed 1039, because it returned to a snapshot of a machine that had run since, which is an older copy. On real nodes, the script now waits and denies nothing.

## Moves onto copies

That fix had changed its test to move onto empty disks, and to pause for 2 s after each move. A review found that the original, with copies of the data folders and no pause, still denied 24 acknowledged starts.

**Cause, from a trace of that test.** The spare's X said that it was ready before its first poll, which leaves at the first tick, 100 ms after its start. So C was killed and B's disk was left with no trace of X's move.
B's copy then relied on A and on X's copy, which was intact but no witness. X raised its incarnation from 2 to 4 only after that, with A and B's copy. The three former disks all still said 2.
A replica's node has always been ready only once its peers had stored its incarnation. An arbiter's was the exception, so an operator who moved one node at a time had in fact moved two at once.

**The rule.** A node is ready only once the arbiters that it started with are verified. Two replicas have then stored their incarnations, and any three parties include one of those.
The arbiters of later groups do not count, so a move does not fail the probe. Nor does the rule change what the node tells clients about its fitness. The protocol and the stored data are unchanged.

**It protects only an operator who waits for `/readyz`,** as the guarantees ask. The test has always waited for that, and now waits longer because the node does. No rule can do more:

| | First history | Second history | Third history |
|---|---|---|---|
| At first | C is down, and B and X stop. | The same. | The same. |
| Then | B and X reboot, and commit with A. | Copies of their disks start on other machines. | Nothing. |
| At last | | A stops, and B, C and X start on the former disks. | The same. |

The first must commit, or a shard would not outlast a loss of power after which one machine stays down. Every party that runs sees the same in the second, so that commits too.
The third must go on, since three of four have only been restarted. B, C and X hold the same there as in the second, marks included, so that goes on too, without the commits.
Without an arbiter, put C in X's place and leave nobody down at first. Both demands then hold as well: a group returns from two reboots, and two replicas that were only restarted go on without the third.
So this is [two older copies](2027-01-02-two-older-copies.md), whose entry now names it.

The proof needs a copy that cannot be told from a reboot. That holds if `--state-dir` is copied too or is off. **If that folder stays behind, the copy could be told,** and the proof holds only as long as a node may reboot with an empty one and count as intact, as it does today.

| Option | Verdict |
|---|---|
| A replica relies only on an arbiter that is a witness | It gives up the first history. |
| The arbiter polls at once instead of at the first tick | It only narrows the window. |
| A data folder without its `--state-dir` counts as lost | Built since for arbiters; see [the review](#the-review). It would end overlapping moves that leave that folder behind, but not the original test, which keeps it. A cluster whose nodes all lose that folder would wait for an operator. |
| Ready only once verified | Chosen. A node that restarts while a shard that it arbitrates has fewer than two witnesses is not ready, and says so. |

**Tests.** The simulation's test is an ordinary one again, with its timing, disks and seed unchanged. Its form from before 5bf6f507, which keeps `--state-dir`, passed when run once by hand.
`TestAWipedArbiterStandsInAsSoonAsItsNodeIsReady` is new, and both fail without the rule. `TestTwoMovesOntoCopiesAtOnceAreTwoOlderCopies` shows the limit with and without an arbiter.
The model now has readiness and moves onto copies. A script finds the planted mistake, and so do its random runs, at seed 39. Their first form, in which parties returned to any machine at any time, missed it in 2,000 seeds.
`TestTwoMovesOntoCopiesAtOnceLeaveNoTrace` compares the disks of the second and third histories.

On four real nodes, X moved onto a copy, and C and B were killed as soon as X was ready. Without the rule, all 20 starts got 404 in the one run. With it they got 503 in both runs, also once A was back, since two disks were then known to be lost.
The second run then brought back the spare machines' disks, and all 20 were found. X took 0.15 s to be ready without the rule, and 0.19 and 0.26 s with it.

With this rule and [the one for floors](2027-01-10-floor-outlives-replica.md), these passed: the packages `raft/recovery` and `raft/replica`, 20,000 seeds each of the model's moves onto copies and of its random walk,
the simulation's `-run Arbiter`, its `-run 'Ready|Drain' -short -arbiters`, and `TestSeeds` and `TestSeedsWithMoves` with `-arbiters -seeds 8`.

## The review

The reviewer wrote none of the above, and read every changed line of the tests. The simulation's test kept its schedule, disks and seed. It denied 24 starts before the rule of readiness, and none with it.

**The rule holds.** The first party to move leaves its incarnation on two disks that have not moved yet, and any three parties include one of those. If the three do not include that party, the same goes for the second.

**The proof holds only for a copy that cannot be told from a reboot.** An arbiter whose `--state-dir` stays behind can tell, and nothing promised that it would then go on. So that loss had a fix. The review also found another loss.

| On real nodes, of 20 acknowledged starts | Before | With readiness | Now |
|---|---|---|---|
| X and B move onto copies in turn | All denied | The shards wait. | They wait. |
| They move at once, and `--state-dir` stays behind | Not run | All denied | None is acknowledged until C is back. Then the shards go on by themselves. |
| They move in turn onto empty disks, under `--trust-state-dir` or `--trust-disks` | Not run | All denied | The shards wait. |
| They move at once under `--trust-disks`, which turns `--state-dir` off | Not run | Not run | **All denied.** The proof covers it. |
| Two replicas move at once, without any arbiter | All denied, by `a46fcb10` | Not run | **All denied.** See below. |

**An arbiter of which `--state-dir` has no record has lost its disk.** It then needs two witnesses, and B's copy is none until C has stored its incarnation. The log gives the arbiter a record only with its next promise, so a restart does not clear it.
The price is that a blackout which empties that folder, and after which a machine stays down, stops the shard as it would without an arbiter. A folder that knows the node from an earlier stay passes, like one that was restored.

**Neither flag applies in a group with an arbiter.** They had exempted a replica from [rule 5](../2027-01-10-arbiter.md#the-protocol), so B's former machine was a witness at once, and vouched for X's. The exemption is deleted.
The model never had it, which is why it found nothing. Any three sound parties go on without the flags, but `--trust-disks` no longer ends a wait of such a group.

**Two replicas that move at once remained [two older copies](2027-01-02-two-older-copies.md)** until [a later fix](2027-01-10-two-moves-onto-copies.md), as they were in `a46fcb10`, whose list did not say so. The guarantees have always asked an operator to wait for `/readyz` in between.
The proof needs one more premise there, which is that sound replicas come back by themselves with an empty `--state-dir`. They must, because the manual's `docker run` keeps only `/data`, so every new container starts that way.
On real nodes `a46fcb10` came back within 1.3 s from two such containers, and from four. The arbiter's rule, applied to replicas, would make both wait for `millrace recover`.
To compare inode numbers as well would spare those containers. But it would stop a whole cluster that is copied to new machines, which is the first half of this very history, and it would miss a cloned volume.

| Check, with both changes | Result |
|---|---|
| `TestNoFlagLetsAReplicaTrustItsFormerMachineBesideAnArbiter`, `TestAReplicaAndItsArbiterThatMoveAtOnceWaitForTheOthers` | They are new, and fail on every seed without the changes. |
| The simulation's `-run 'Arbiter\|ThreeOfFour'`, and `TestSeedsWithArbiters -first-seed 90001 -seeds 2000`, which is 500 runs | They pass. |
| `TestPartiesMayMoveOntoCopiesInTurnAndReturn -deep` | 100,000 runs lose nothing. |
| `TestTracesAreUnchanged -seeds 15`, before the rule of readiness and now | Without arbiters, every frame and answer of 30 runs is the same. |
| Real nodes with `--arbiter also`, each case followed by a roll: a restore, a promotion, adding and dropping the flag after an upgrade, a drain, and three splits whose new node is down | Every node became ready, and every start was kept. The first run of the promotion failed because our script had not ordered it. |
| Random stops, reboots, wipes, older copies and spare machines under load, with `only` and with `also` growing to six nodes | 34 rounds kept all 7,719 starts, and none waited. |
| `promisecheck -seed 91003 -nodes 4 -duration 120s -faults forgetful,twobad,planned,stale,wipe,reboot,rebootall,reboot2,kill,isolate -hold 0.4 -rate 10 -story-rate 5`, with `--arbiter also --trust-state-dir` | Nothing was lost or wrong in 6,345 requests. **It failed on 51 late timers.** The three that it printed fell due while a replica and the arbiter of their shard were both down. That is the arbiter's first price, which this checker does not know. |
| A random script in the simulation, which is not kept. Two or three nodes move onto copies or empty disks while one is down, in both roles and under each flag, and most return. Each move awaits readiness, except sometimes the arbiter's. | 5,200 runs denied nothing, and every node that moved in turn became ready. Without the two changes, 167 of the first 1,200 failed. |
