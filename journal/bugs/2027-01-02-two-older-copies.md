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

Two nodes that move onto copies at once, and return to the originals, [are this case too](2027-01-10-arbiter-on-former-machine.md#moves-onto-copies) if `--state-dir` is copied with them or is off. Otherwise [they wait](2027-01-10-two-moves-onto-copies.md).

**Test.** `TestTwoOlderCopiesWaitIfTheThirdReplicaKnowsOneToBeOld` in `internal/testing/sim/witness_test.go` and `TestTheTestimonyOfAnOlderCopyDoesNotOutliveIt` in `internal/raft/recovery` fail without the fix. The exhaustive search tries
every order of two such disks. `TestTwoRebootsOnOlderCopiesLoseNothing` in `known_losses_test.go` passes with `--state-dir`, and shows the limit without.

**Cost.** A field in a probe. One older copy that comes with a reboot now makes its shard [wait](2027-01-02-two-bad-disks-forget.md), as a wiped disk does, if another replica has rebooted too and has not yet proved its disk.
Putting the true disk back ends that wait, and so does `millrace recover`. One older copy alone, or a loss of power alone, needs no operator.

**Review.** An independent review checked the proof, and found that it did not cover [two damaged ends](2027-01-02-two-damaged-ends.md), nor one copy that is older than what C remembers. Both have been mended since.
Another reviewer looked for a sound replica that the new evidence accuses, and found none: the index counts only what all three have synced, and no log is cut below it without counting as lost.
The simulation's test fails without the rule. The [runs with blackouts](2027-01-02-damage-before-receipt.md) cover it too, and real nodes got over single older copies unaided.

**The Helm chart, 2027-01-09.** The audit of 41c8fb7b pointed out that the chart left `--state-dir` off, so that its defaults were enough for this loss. Each pod now gets that volume unless `storage.stateSize` is emptied, which
`e2e/install/helm.sh` checks. Kubernetes cannot add a volume to a StatefulSet, so an upgrade of one without it stops and says what to do. That costs 10 GiB a pod, and a sync there for each write. The steps have not been tried with running pods.

## What is mended, and the proof for the rest, 2027-01-10

Two older data folders that come with empty `--state-dir` folders, as when they are restored onto new machines, went on as well. They now count as [moved](2027-01-10-two-moves-onto-copies.md), and wait.
`TestTwoOlderDataFoldersOnNewMachinesWait` shows that. A node that other machines can reach also warns if `--state-dir` is on the file system of its data, since one snapshot then takes both. That is advice, and no fix.

The proof has four premises.

1. A node's actions depend only on its flags, on what it can read on its machine, on its clocks, and on the messages that it gets.
2. A shard acknowledges writes while one of its three replicas is down (P5).
3. Three machines that have lost power go on without an operator, however long they were off (P8).
4. A restore sets back everything that the node has written on that machine, which includes `--state-dir` unless that is off. The machine then boots. So its boot id is new and its marks are gone, as after a loss of power, and a generation counter tells nothing across a boot.

Let C stop, and let A and B be in the states a and b at some later moment. In the first run, A and B lose power at that moment, and all three boot at the time T.
In the second, a and b are copied, and A and B acknowledge a write w, by 2. They are then restored to a and b, and all three boot at T. C has seen nothing since it stopped, so by 4 the three machines are the same at T in both runs.
By 1, they then do the same, as long as clients do. By 3 the first run answers a read, and truly says that w does not exist. So the second says that too.

A rule can escape only by storing w's trace on a further party, which a cluster of three need not have. An arbiter is such a party, and the same proof then takes a replica and the arbiter, or two replicas, while the fourth node is down from before.
A backup's storage has a trace only of what it was sent, and a client that shows a later version exposes the loss only after others may have been answered.

For two moves, replace the restore by a return to the originals. If `--state-dir` is copied too or is off, the copies see what A and B would see after a reboot, so by 3 they go on and acknowledge w. The originals and C then see what they would if no copy had run.
