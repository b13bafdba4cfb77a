# Early writes are replayed over later work

**Found by.** The independent check of the core, after [early writes](../2027-01-09-early-writes.md) were added.

**How it showed.** A moved token's script undid the message that it took next. A resolved script undid a queued result. A child that ended on its resumption returned an operator's value instead of what it had computed from that.

**Cause.** Everything that a repair or its run computed was restored behind the backlog. An instance's end restored early writes even over the resumed run.

**Fix.** Only the variables that an operator's request has set are kept. An instance that ends in its resumed run restores nothing.

**Test.** `TestAMovedTokenDoesNotUndoTheMessageThatItTakes` and the two tests after it in `internal/shard/early_writes_test.go`.

**Cost.** A queued input can overwrite what a repaired script has computed for any other variable. `EarlyWrites.moved` is no longer used.
