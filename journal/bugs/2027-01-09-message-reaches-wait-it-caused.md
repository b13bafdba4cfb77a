# A message without a time to live reaches a wait that it has caused

**Found by.** The independent check of delivery at `41c8fb7b`.

**How it showed.** A parent took such a message, then a buffered one, and called a child. The child took the first message in about half of the runs.

**Cause.** A cause remembered only the latest message.

**Fix.** [A cause names its past](../2027-01-09-a-cause-names-its-past.md).

**Test.** `TestABufferedMessageDoesNotHideTheMessageThatCausedAWait` in `internal/shard/causal_history_test.go`.

**Cost.** See that entry.
