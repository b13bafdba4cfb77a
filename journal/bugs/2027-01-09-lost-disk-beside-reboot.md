# One data folder that was lost beside a reboot stopped its shards

**Found by** the independent check of the clients' record at 41c8fb7b, in three of 23 runs. [It was known](2027-01-02-two-bad-disks-forget.md).

**How it showed.** Nodes rebooted, and one came back with an empty or damaged folder. The shards waited for `millrace recover`, although the other two held everything.

**Cause.** The replica could not say what it had acknowledged, so it trusted only peers that had proved their own disks, and after a reboot none has.

**Fix, in part.** While a replica is verified, its high-water mark has a *testament*: the end of its log, its term and its incarnation. A replica that has lost its folder takes the word of rebooted peers if they know it by that incarnation, know of no later entry
that it has had, and one of them reaches that end (`raft/recovery/testament.go`).
A mark also no longer forgets the true log after five wrong folders, because it first forgets logs that were never verified.

**Failed attempts.** A first version had no term (`7da3ab61`), and the search found two leaders in one term. The second (`fc579292`) kept the testament in `--state-dir`, and so covered a reboot of the same machine too.
It [lost writes](2027-01-09-stale-state-dir-loses-writes.md) if that folder was stale.

**Test.** `TestADataFolderThatIsLostWhileTheOthersRebootNeedsNoOperator` and `TestADiskThatIsPutBackAfterManyWrongFoldersIsAccepted` in `internal/testing/sim` fail without the fix. `TestALostFolderBesideAnOlderMachineStillWaits` guards the other side, and so does the exhaustive search.

**Cost.** 40 bytes of the mark for each group.

**Where waiting stays right.** Let C reboot without its data folder, and let B reboot. In one history, all three lost power at some moment, and A and B hold everything. In another, only A did. B and C then acknowledged a write, B's whole machine was set back to that moment, and so were C's other disks.
Every file and all memory are the same in both. The second has two bad disks, so the shard must wait, and so it does in the first. `--trust-state-dir` is the operator's word that the second cannot happen.
A testament that reaches beyond both logs does not help either. It may name just such a write, which looks the same as an entry that only C had stored.
`TestOneLostDiskBesideARebootNeedsNoOperator` has the first history, and is still expected to fail. So does the check's own case.

**Withdrawn.** The testament in the mark [lost writes too](2027-01-09-stale-testament-on-former-machine.md), so testaments and their test are gone. They are whole at 4cd49d6c.
Only the fix for many wrong folders stays, and `TestOneLostDiskBesideARebootNeedsNoOperator` has its first form again.

**The proof for that form.** A stays up, B reboots, and C loses only its data folder, so that its machine's memory and other disks survive. From some moment, A hears neither for a while.

| | First history | Second history |
|---|---|---|
| Meanwhile | B and C are down. | A is cut off. C's data folder runs on a spare machine. B and C elect a leader, and acknowledge a write. |
| Then | B boots on its own disks. C starts with an empty folder. | B boots on a copy of its whole machine from that moment. C starts on its first machine with an empty folder. |

All files and all memory of the three machines are then the same in both. The second has two bad disks and a write that nobody holds, so P8 demands a wait. The contract's exception is for two older copies, and not for an empty disk.

The proof needs a time in which A heard from neither. See [the other cases](#the-other-cases).

**The independent check of the proofs at 45e0d0f3**, by reading. The first proof holds. The table holds only if C leaves for the spare machine by a planned stop, with its promise to B, since it could not otherwise vote there without A.
C's first machine could record that promise. So that form is a trade-off against planned moves, is not proved for every design, and stays an open bug.

## The other cases

B has rebooted and has not proved its disk, and C's disk is lost. What counts is whether A heard from C's old disk after it first heard from the rebooted B.

**If it did not,** there is a moment after A's last news of C and before its first of the rebooted B. Let B's former run last until that moment, cut off from A, and acknowledge a write with C. Then let C lose its disk, and B boot on a copy
from the time at which it really went down. Nothing that A or the new B receives has changed, however long B was away and whichever fault came first. Only a clock could show that the moment was too short, and no rule here may rest on one.
So the shard must wait unless C's machine has kept evidence. What its other disks keep may have been restored, which is the first proof above. What its memory keeps is the table's case, and remains a trade-off with two failed attempts.

**If it did,** A could have carried B's question to C and the answer back, and now it does. A recovering replica also sends its probe through the third once the direct link is suspect, and the answer takes both ways.
The protocol is unchanged, since it already allows for late and repeated answers. `TestADiskMayBeLostBesideARebootThatOnlyABrokenLinkKeptFromIt` fails without this. It costs two fields in a probe.
B then needs about 0.7 s from its start to prove its disk. A loss within that time still stops the shard, and has no proof.

No independent check has read this section.
