# After a split, a signal reached the instance that it had just started

**How it showed.** A process starts on a signal and then waits for the same name. For some minutes after the name's shard had split, one signal was in
the new instance's journal twice.

**Cause.** The starts rely on the shard having received its own envelope in the same commit. The directory's row from before the split began in
the other half, so the envelope went there first.

**Fix.** A broadcast divides its spans at the shard's own first slot before it sends anything.

**Test.** `TestASignalPassesOverTheInstanceThatItStartsOnASplitShard` in `internal/shard/signal_ids_test.go`. It fails without the fix, and the
original reproduction now passes.

**Cost.** None.

**Review.** An independent review only ran the original reproduction again, which holds.
