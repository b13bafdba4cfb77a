# The last write in a scope triggers none of its events

**Found by.** The independent check of the core at 4b37015e.

**How it showed.** The last task of an ad-hoc subprocess found a parcel damaged. The boundary event for that never happened.

**Cause.** An empty scope completed, and closed its waits, before the run came to the checks.

**Fix.** It first makes the checks that are due for its own waits. That replaces the special case of a multi-instance's last result.

**Test.** `TestTheLastWriteInAScopeTriggersItsConditionalEvents` in `internal/process/late_writes_test.go`.

**Cost.** None.
