# The deletion of a message hid an older one that was still alive

**How it showed.** A message lived for a week. A later one was taken, and was deleted after the dedup window. From then on the older one was offered
neither to a new instance of a process that the later one had started, nor to any instance that was migrated to another process.

**Cause.** The row with an instance's last position was deleted with that message. The highest such position then stood in for every instance without a row.

**Fix.** While the mailbox has other messages, the row stays for as long as its instance is kept, and is deleted with the message's id. Nothing is guessed any more.

**Test.** `TestTheDeletionOfALaterMessageHidesNoOlderOne` in `internal/shard/message_repairs_test.go`. Both cases fail without the fix.

**Cost.** A small row lives longer in a mailbox that has several messages. A mailbox's row and that row's key each grow by about ten bytes.

**Review.** An independent review let two later messages be deleted, one after the other, and then split and restarted the shards. A new instance still got the older messages, and no row was left behind.
