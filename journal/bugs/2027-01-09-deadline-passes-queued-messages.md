# A deadline passes the messages of a suspension

**Found by.** The independent check of delivery at `41c8fb7b`.

**How it showed.** An instance was resumed with 2,000 acknowledged messages and an overdue deadline. It took about 200, and the deadline ended it, although every shard was healthy.

**Cause.** All the waits ahead of a timer shared one second, whether or not their mailboxes answered.

**Fix.** [Only silence is passed](../2027-01-09-only-silence-is-passed.md).

**Test.** `TestADeadlineDoesNotPassAMailboxThatAnswers` in `internal/shard/preemption_test.go`.

**Cost.** Such a timer can be more than 5 s late. See that entry.
