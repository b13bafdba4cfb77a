# A node that returned to its former machine could be a witness for a wiped peer

**Found by** reading, and shown in the model of disk recovery and in the simulation. It has not been tried on real nodes.

**How it showed.** C is down. B stops as planned, which leaves a fence, starts on a spare machine, and commits writes with A. B then returns to its former machine, whose mark still matches its disk, and A is wiped.
When C was back, the three went on without those writes. Two disks are bad, so they should wait.

**Cause.** A fence excuses C from storing B's new incarnation, so only A knows of it. B's former disk then passed for a witness.

**Fix.** A replica whose disk has a fence is no witness, and only a holder that runs can release the fence. That holder has recovered, so it knows B's latest incarnation.

| Option | Verdict |
|---|---|
| A replica with a fence distrusts its mark | Rejected on paper. If A and B are both stopped and started beside a dead C, A has forgotten the promise, and B would wait for C after a mere restart. Nor does it cover a former machine that was only frozen. |
| No fences at all | It would end this bug and [fence-blocks-majority](2027-01-02-fence-blocks-majority.md), but no pod could be replaced during an outage, which the manual promises. |
| A replica with a fence is no witness | Chosen. It needs no new state. |

That rule suits only fences that are brief. With `--fence-after`, both survivors kept one for a whole outage, and neither could have been a witness for the other's wiped disk. So that flag has no effect any more,
and a replica asks for its release as soon as it runs. `verify` has lost its excuse for stuck fences too.

**Cost.** If A loses its disk while B is stopped with a fence, the shard waits although B may only have restarted. A and C cannot tell that from the loss above. The search's check of progress now allows that one wait.
Seed 1000000053 of `TestSeedsWithFences` met it, so the simulated operator now attends to such a stop as to a reboot, in the groups in which it left a fence. `TestAFencesHolderMayLoseItsDisk` keeps it as an expected failure of fence-blocks-majority.

**What remains.** If A reboots on an older copy that nothing exposes, instead of being wiped, that is [two older copies](2027-01-02-two-older-copies.md).

## The second lead

A search with `budget{elections: 2, badDisks: 1, spares: 1, fences: 1}` ended in a loop. It was a real one, though it lost nothing. Only C knew of a claim that B had made on the spare machine.
C rebuffed B, B forgot why and recovered with A alone by its fence, and C rebuffed it again, each time with a new term. A replica now keeps the incarnation that superseded it.

## A second loss, without a fence

With the loop gone, the same search found this. B claims an incarnation on the spare machine. A stores it, is wiped, and asks C, which has yet to hear of the claim. C then stores it, and B commits with C.
B returns to its former machine, and A, which has not reached C since, takes it for a witness. The earlier searches had one election too few to see that.

Our first fix had every recovery claim an incarnation, so that C would tell B to ask A again. It passed the model's script, but a wiped replica then outdated its own true disk, and
`TestAReplicaThatOnlySkippedATermDoesNotOutdateItsFormerDisk` failed. A claim now has two rounds instead. A peer that confirms the second and is then wiped learns the first from the other peer. A reboot takes one more round trip and sync.

**Tests.** The scripts of `internal/raft/recovery/fence_test.go`, the search "a former machine with a fence", and `TestAFormerMachineWithAFenceIsNoWitnessForAWipedPeer` in `internal/testing/sim`.
The scripts of the two losses and of the loop fail without their fixes. With `-deep`, "a former machine and a wipe" finds nothing in 5.6 million worlds, and "fences" nothing in 56 million. **The search of the second lead has not been run to its end.** It had found nothing when we stopped it after 45 minutes.
