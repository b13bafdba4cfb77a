# A commit assumed that no machine reboots within 200 ms

**Found by** the audit of what the documents admitted at 41c8fb7b.

**How it showed.** Only in the exhaustive search. A follower acknowledged an entry early, lost it in a reboot, and questioned the third replica before that had it. The leader then committed on the stale acknowledgement.

**Cause.** Early acknowledgements counted for 200 ms, and the model had been changed to assume that a reboot outlasts that.

**Fix.** [There are no early acknowledgements any more](2027-01-09-three-damaged-logs.md), so no rule has a clock. Questioning both peers twice would have mended this loss alone, and kept the other.

**Test.** `TestNothingIsAcknowledgedWithoutReceipts` in `internal/testing/sim` fails without the fix. The search in `raft/recovery` has lost the assumption and regained its delayed answers. It now demands that three ends without receipts need no operator.
Two such ends with a delayed answer pass in 131,287 worlds. The deep search, which adds an older copy, was stopped after 500 s, in which it found nothing.

**Cost.** That of the other entry.
