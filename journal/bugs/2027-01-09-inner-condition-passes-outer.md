# An inner conditional event passes an outer one

**Found by.** The independent check of the fixes at 4bac5c8d. Earlier builds did not have it.

**How it showed.** The last write in a subprocess triggered its boundary event before the process's event subprocess, and a mapping then reset the variable.

**Cause.** The end of a scope checked only its own waits.

**Fix.** It checks those of the scopes around it first.

**Test.** `TestTheLastWriteInAScopeTriggersTheOuterEventFirst` in `internal/process/late_writes_test.go`.

**Cost.** None.
