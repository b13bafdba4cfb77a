# Two waits for one message stall a resumption

**Found by.** The independent check of delivery at `41c8fb7b`.

**How it showed.** An instance with two non-interrupting waits for one message took three messages a second, so its deadline passed the rest.

**Cause.** Both waits were told that they were owed the first message. Once one had taken it, the other's outdated claim blocked the next offer until it asked again.

**Fix.** An answer names its consumer and that consumer's latest offer, and any later offer of that consumer outdates it. This replaces the look at what the offered wait took last.

**Test.** `TestTwoWaitsForOneMessageTakeABacklogWithoutAskingAgain` in `internal/shard/preemption_test.go`.

**Cost.** None.
