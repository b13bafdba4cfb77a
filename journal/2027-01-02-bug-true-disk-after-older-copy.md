# A true disk that is put back after a reboot on an older copy is rejected

**How it showed.** In the check of the promises, one node rebooted on an empty folder and another on an older copy. The shards waited, rightly, but went on waiting when both true disks were back. `millrace recover` ended the wait, and lost nothing.

**Cause.** The mark that was created beside the older copy has never heard of the true log, and so takes that for an older copy. [The fix for empty folders](2027-01-02-bug-disks-put-back-rejected.md) covers only a mark that was created beside a log without entries.

**Still open.** No fix has been built. Every new mark could allow for an unknown log in the same way. But an older copy that arrives soon after an ordinary reboot would then no longer be recognized, which widens [a loss](2027-01-02-bug-two-older-copies.md) in order to end a wait.
A fix has to show that the log which turns up continues the one that the mark knows.

**Test.** `TestADiskThatIsPutBackAfterARebootOnAnOlderCopyIsAccepted` in `internal/testing/sim/witness_test.go` is expected to fail.
