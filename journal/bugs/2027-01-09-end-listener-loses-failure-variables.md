# A process's end listener loses the variables of its failure

**Found by.** The independent check of the core at 4b37015e.

**How it showed.** A worker saved its progress in a failure, and the next attempt did not see it. 41c8fb7b did not have this.

**Cause.** They are local to the last element, whose variables such a listener no longer sees.

**Fix.** They are also kept apart, for the listener.

**Test.** `TestAProcessesEndListenerSeesTheVariablesOfItsFailures` in `internal/process/late_writes_test.go`.

**Cost.** They are journalled twice.
