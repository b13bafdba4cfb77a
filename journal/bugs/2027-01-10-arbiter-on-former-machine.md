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

**What remains.** Parties that move onto copies of their disks at the same time, and return, are [two older copies](2027-01-02-two-older-copies.md).
A review found that this takes no reboot and no restored `--state-dir`, so **it is listed again.** The fix had changed its test to move onto empty disks, and to pause for 2 s after each move.
With copies of the data folders and no pause, 24 acknowledged starts are still denied. With the pause none is, and on empty disks without it B waits.
The likely cause, which was not traced, is that C goes down before it has stored the arbiter's new incarnation, while B may rely on the copy as intact.

**Tests.** `TestTheFormerMachinesOfAReplicaAndItsArbiterLoseNothing` in the simulation, and in the model two planted mistakes and `TestOnlyTheDiskThatTestifiedConfirmsAClaim`.
`TestAnyPartiesMayReturnToFormerMachines` found nothing in 24,000 seeds. It is weak, since in 2,000 it found one of the two mistakes once, and the other never.
Its first form failed at seed 1039, because it returned to a snapshot of a machine that had run since, which is an older copy. On real nodes, the script now waits and denies nothing.
