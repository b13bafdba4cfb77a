# A true disk that was put back after a reboot on an older copy was rejected

**How it showed.** In the check of the promises, one node rebooted on an empty folder and another on an older copy. The shards waited, rightly, but went on waiting when both true disks were back. `millrace recover` ended the wait, and lost nothing.

**Cause.** The mark that was created beside the older copy had never heard of the true log, and so took that for an older copy. [The fix for empty folders](2027-01-02-disks-put-back-rejected.md) covered only a mark that was created beside a log without entries.

**Fix.** Every new mark notes each group's term, vote and last entry. A log that turns up later is no older copy for a group if it is at least that far, and the group has promised nothing under this mark.
Such a log has every committed entry that the first one had. It is not verified either, so its replica asks its peers, just as if the machine had rebooted on it. An empty folder is now merely the case in which there is nothing to note.
Raft's positions are compared, and not the chain of batches, because the true log may have deleted the segments that it shared with the copy.

**Test.** `TestADiskThatIsPutBackAfterARebootOnAnOlderCopyIsAccepted` and its sibling for a much older copy, in `internal/testing/sim/witness_test.go`, fail without the fix.
`TestANewMarkAllowsOnlyForALogThatContinuesTheOneThatItMet` in `internal/raft/wal/mark_test.go` tries every pair of five copies, and shows that each older one is still recognized.

**Cost.** The mark has a new format, and 40 more bytes for each group until that group's first write after a reboot.

**Review.** An independent review gave B five wrong folders in a row, empty or of two ages, with reboots and without, and then put the true disks back. No start was denied in 40 runs.
In the three with no reboot after the first, the shard still waited for `millrace recover`, because a mark remembers only four displaced logs.
That is part of [lost-disk-beside-reboot](2027-01-02-two-bad-disks-forget.md), and `TestADiskThatIsPutBackAfterManyWrongFoldersIsAccepted` is expected to fail. A larger bound would only move the edge.
