# A scope's conditional event passes an older one on another path

**Found by.** The independent check of the fixes at 5fbaf270.

**How it showed.** The last write in a subprocess triggered its boundary event, whose mapping reset the variable before an older catch event was checked.

**Cause.** The end of a scope put only the waits around it before its own.

**Fix.** It puts up to 256 older ones of other paths first too.

**Test.** `TestTheLastWriteInAScopeTriggersAnOlderEventBesideItFirst` in `internal/process/late_writes_test.go`.

**Cost.** None.
