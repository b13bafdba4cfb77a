# One data folder that was lost in a loss of power stopped its shards

**Found by** the independent check of the clients' record at 41c8fb7b, in three of 23 runs. [It was known](2027-01-02-two-bad-disks-forget.md).

**How it showed.** All nodes rebooted, and one came back with an empty or damaged folder. The shards waited for `millrace recover`, although the other two held everything.

**Cause.** The replica could not say what it had acknowledged, so it trusted only peers that had proved their own disks, and after a reboot none has. The earlier proof that this is unavoidable overlooked `--state-dir`, which outlives the data folder.

**Fix.** While a replica is verified, its lasting receipt is also a *testament*: the end of its log, its term and its incarnation. A replica that has lost its folder takes the word of rebooted peers if they know it by that incarnation, know of no later entry
that it has had, and one of them reaches that end (`raft/recovery/testament.go`). A first version had no term (`7da3ab61`), and the search found two leaders in one term.
A mark also no longer forgets the true log after five wrong folders, because it first forgets logs that were never verified.

**Test.** `TestADataFolderThatIsLostInABlackoutNeedsNoOperator` and `TestADiskThatIsPutBackAfterManyWrongFoldersIsAccepted` in `internal/testing/sim` fail without the fix. `TestALostFolderBesideAnOlderMachineStillWaits` guards the other side, and the search has testaments beside wipes, older machines and damaged ends.
Of its three deep forms, the one with a former machine passed its 1.3 million worlds. The other two have not been run to their end.

**Cost.** Three unused words of the lasting receipt, and one more sync of it for a vote. A testament can be stale if its folder was set back or had stopped taking writes. If that goes unnoticed by the third replica, the data folder is lost, and a second machine is
restored whole at that moment, the shard goes on as it does for [two older copies](2027-01-02-two-older-copies.md), where it used to wait.

**Where waiting stays right.** Let C lose its data folder, and let B reboot. In one history, A holds everything. In another, B and C acknowledged a write while A was cut off, and B's whole machine came back from just before that. A and B are the same in both.
If C has no testament, it is the same too, so the first must wait as the second must. If its testament reaches beyond both logs, it may name just such a write, which looks the same as an entry that only C had stored.
`TestOneLostDiskBesideARebootNeedsNoOperator` has no `--state-dir`, and is still expected to fail.
