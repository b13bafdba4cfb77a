# A migration prolongs a process that is ending

**Found by.** The independent check of the core at 4b37015e.

**How it showed.** An instance that ran its end listener was migrated to a version with a further step. It no longer heard its event subprocesses, and ran the listener twice.

**Cause.** Nothing reopened the scope.

**Fix.** That migration is refused, as a modification is.

**Test.** `TestAMigrationDoesNotProlongAProcessThatRunsItsEndListeners` in `internal/process/late_writes_test.go`.

**Cost.** None.
