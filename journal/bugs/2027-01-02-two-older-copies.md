# Two replicas that reboot on older copies at once forget what only they had

**How it showed.** C was down. A and B acknowledged 24 starts, and both rebooted on copies from before those. The shards went on, and answered 404 for all 24.

**Cause.** Every disk and every message is the same as if the starts had never been sent and the two machines had merely lost power.

**Fix.** The shard waits wherever the replicas hold evidence against a copy. It already did so if C knows of [a committed entry that both lack](2027-01-02-two-bad-disks-forget.md), or of a later incarnation.
Now the answer to a probe also says [how far all three logs once reached](2027-01-02-machine-restored-with-mark.md). A replica whose log is shorter counts as lost, and the others take no testimony from it.
Testimony that such evidence discredits is dropped. It used to be kept, so once A's true disk was back, B could still go by the end of A's older copy.

A node also keeps [each group's last entry in `--state-dir`](../2027-01-08-evidence-outside-the-data-folder.md), which exposes any data folder that is restored without it.

**Still open.** That folder is restored too, or there is none. Both copies have all that C knows them to have had. Take one run in which all three machines lose power at the moment of the copies, and another in which A and B go on without C and are then rebooted on those copies.
The three disks can be the same in both, and no mark is left. The contract has the first cluster go on by itself, so the second does too. It names this as its one exception to safety.
A shard that has forgotten a backup barrier in this way can also [write a part of that backup from its older rows](2027-01-02-setback-overwrites-backup.md), if its node sees none and the catalog has not noted the backup as whole.

Two nodes that move onto copies at once, and return to the originals, [are this case too](2027-01-10-arbiter-on-former-machine.md#moves-onto-copies).

**Test.** `TestTwoOlderCopiesWaitIfTheThirdReplicaKnowsOneToBeOld` in `internal/testing/sim/witness_test.go` and `TestTheTestimonyOfAnOlderCopyDoesNotOutliveIt` in `internal/raft/recovery` fail without the fix. The exhaustive search tries
every order of two such disks. `TestTwoRebootsOnOlderCopiesLoseNothing` in `known_losses_test.go` passes with `--state-dir`, and shows the limit without.

**Cost.** A field in a probe. One older copy that comes with a reboot now makes its shard [wait](2027-01-02-two-bad-disks-forget.md), as a wiped disk does, if another replica has rebooted too and has not yet proved its disk.
Putting the true disk back ends that wait, and so does `millrace recover`. One older copy alone, or a loss of power alone, needs no operator.

**Review.** An independent review checked the proof, and found that it did not cover [two damaged ends](2027-01-02-two-damaged-ends.md), nor one copy that is older than what C remembers. Both have been mended since.
Another reviewer looked for a sound replica that the new evidence accuses, and found none: the index counts only what all three have synced, and no log is cut below it without counting as lost.
The simulation's test fails without the rule. The [runs with blackouts](2027-01-02-damage-before-receipt.md) cover it too, and real nodes got over single older copies unaided.

**The Helm chart, 2027-01-09.** The audit of 41c8fb7b pointed out that the chart left `--state-dir` off, so that its defaults were enough for this loss. Each pod now gets that volume unless `storage.stateSize` is emptied, which
`e2e/install/helm.sh` checks. Kubernetes cannot add a volume to a StatefulSet, so an upgrade of one without it stops and says what to do. That costs 10 GiB a pod, and a sync there for each write. The steps have not been tried with running pods.
