# With its clock pinned, the test engine kept messages that a cluster drops

**How it showed.** A message without a time to live stayed `BUFFERED`, was taken by a wait that opened later, or started a second instance for its key later. Jobs of one pinned time came in a random order.

**Cause.** Such a message expires at its own millisecond, and a wait that opens in that millisecond has a claim to it. With a pinned clock, every later wait does. Jobs of one millisecond were ordered by their keys, which begin with a random slot.

**Fix.** A sandbox has one shard, so the order of its log breaks the tie. A wait, and the end of an instance that a message started, note the mailbox's last position, and have no claim to a message without a time to live up to there. Such a message reads as expired, and a repeat renews it. Jobs of one millisecond are ordered by the age of their keys, in a cluster too.

**Test.** The three tests in `millracetest/pinned_test.go` fail without the fix. The original reproduction now holds.

**Cost.** The rows of jobs have other keys. A sandbox's mailboxes have three more fields.

**Review.** An independent review sent 160 messages, with and without a time to live and from one and from eight publishers, to a loop, a loop with a job and three waits in a row. Each wait got a message, and none that had read as expired was delivered later. Splits find the slot of a job in its row's value, so the new keys do not affect them.
