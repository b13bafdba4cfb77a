# A follower crashed when it was handed the lead just after a checkpoint

**How it showed.** In the simulation a node panicked with "error scanning unapplied entries: requested index is unavailable due to compaction".

**Cause.** A follower applies committed entries in the runs that its leader's write sets cover, but told Raft only at the end of Raft's own batch. A checkpoint in between released entries that Raft still took for unapplied, and a candidate reads those.

**Fix.** The batch is divided, so that Raft hears of exactly the entries that have been applied.

**Test.** `TestRaftIsToldOfEachAppliedEntryOnceEvenInTheMiddleOfABatch` in `internal/raft/replica/writeset_test.go` fails without the fix. The run that crashed passes with it, and no longer releases the log ahead of Raft.

**Cost.** None.

**Review.** An independent review only read the fix. The crash did not recur in over 1,500 random simulations. Another independent review added an assertion for the occasion, that no checkpoint is ever ahead of what Raft takes for applied. It held in about 180 random simulations and under the scripted floods.
