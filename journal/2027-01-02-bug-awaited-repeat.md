# The repeat of an awaited start got 504 for ever once its instance was gone

**How it showed.** A start with `awaitCompletion` got 200. After the instance had been erased, or had passed a short retention, every repeat was told
that there was no result yet.

**Cause.** The node took an instance that it could not find for one that was still running.

**Fix.** Such a repeat gets 200 with the key and the definition. The variables were deleted with the instance, so it has none. So that a cancelled
instance does not look completed, the start's row notes a termination when the journal is deleted, and that repeat gets the answer that it had before.

**Test.** `TestTheRepeatOfAnAwaitedStartKeepsItsOutcomeOnceTheInstanceIsErased` in `internal/testing/sim/families_test.go`, which fails without
the fix. In both original reproductions the repeats now get 200.

**Cost.** One more field in a start's row. The repeat lacks the first answer's variables.
