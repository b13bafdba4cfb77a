# A message that ends its key's instance starts another

**Found by.** The independent check of delivery at `41c8fb7b`.

**How it showed.** A message without a time to live ended a child, and so its parent. It then started a new instance for the key that it had freed.

**Cause.** A start's claim went by the time alone, which was the message's own millisecond.

**Fix.** [A cause names its past](../2027-01-09-a-cause-names-its-past.md). The mailbox keeps the messages that led to the instance's end.

**Test.** `TestAMessageThatEndsTheInstanceOfItsKeyStartsNoOther` in `internal/shard/causal_history_test.go`.

**Cost.** See that entry.
