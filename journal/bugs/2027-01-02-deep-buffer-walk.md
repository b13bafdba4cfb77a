# One log entry walked a million expired messages

**How it showed.** One long-lived message stood in front of a million that had expired. The next wait took 0.77 s and 2.7 budgets in a single entry.

**Cause.** Expired messages are jumped over by a binary search on the running maximum of their expiries. One long-lived message kept that
maximum high for the rest of the mailbox's life.

**Fix.** The maximum begins again every 2,048 positions, and so does that of the times to live, which extensions depend on. A walk jumps over
a segment of expired messages in a few reads, and reads one by one only in a segment with a live message. This serves every walk,
also those that have no cursor from which a later entry could go on. The work still grows with the mailbox, but some hundred times more slowly.

**Test.** `TestExpiredMessagesBehindALongLivedOneAreNotWalked` in `internal/shard/message_buffer_test.go` counts the meter's work for a wait and
for a start, and fails without the fix. The original reproduction now passes.

**Cost.** One more field in a buffered message's row.

**Review.** An independent review read the fix, saw its test fail with the heart of the fix removed, and ran the original reproduction again, which holds.
