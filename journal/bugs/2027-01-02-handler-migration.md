# A compensation handler could be migrated to a task, whose successors then ran twice

**How it showed.** The successors ran inside the compensation event, and again after it.

**Cause.** A running handler is exempt from the check of its scope, and nothing asked that its target was a handler.

**Fix.** A migration is refused unless source and target are both handlers or both none. The other direction would end a path silently.

**Test.** "A running compensation handler stays one" in `internal/process/testdata/scenarios/migration`, which fails without the fix. The original reproduction now holds.

**Cost.** None.

**Review.** An independent review read the fix, saw its test fail with the heart of the fix removed, and ran the original reproduction again, which holds.
A third tried to migrate a multi-instance handler to an ordinary multi-instance task, which is refused too.
