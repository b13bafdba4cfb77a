# A child's long suspension loses a message for its parent

**Found by.** The independent check of the core at 7f921593. 41c8fb7b has it too.

**How it showed.** Only a child was suspended, for longer than the dedup window, with a queued result. Its parent's next wait missed a message whose key had been known all along.

**Cause.** An instance pinned only the mailboxes of its own model.

**Fix.** It also foresees those of up to eight callers in its family, with the variables of its queued inputs.

**Test.** `TestALongSuspensionOfAChildKeepsTheMessagesOfItsParent` in `internal/shard/token_contexts_test.go`.

**Cost.** Those callers are rehearsed twice in each dedup window.
