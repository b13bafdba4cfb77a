# A migration gave a wait the expired message that had caused it

**Found by** the independent check of the core at 7f921593. `41c8fb7b` has it too.

**How it showed.** A child took a message without a time to live, and ended. The parent's next task had a boundary event for that message, which rightly stayed quiet. When the parent was migrated to another process 3 s later, the event took the message.

**Cause.** A migration to another process opens each message wait anew. The new wait kept the old one's claim, but not its list of the messages that had caused it.

**Fix.** It keeps that list too (`internal/shard/messages/wait.go`).

**Test.** `TestAMigratedWaitDoesNotTakeTheMessageThatCausedIt` in `internal/shard/causal_history_test.go` fails without the fix.

**Cost.** None.
