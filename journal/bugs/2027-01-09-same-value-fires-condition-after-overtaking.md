# A write that changes nothing triggers a condition, after two messages have overlapped

**Found by** the independent check of the fix of [start-listener-undoes-own-result](2027-01-09-start-listener-undoes-own-result.md), which caused it.

**How it showed.** Messages set `x` to 1 and 2 while their start listeners waited. A later result with `x` still 2 triggered the event for `x = 2` again.

**Cause.** That write is a change for a path that has seen its own value, and it counted as one for all conditions.

**Fix.** It counts only inside those paths.

**Cost.** That one write looks through the instance's tokens.

**Test.** `TestAnUnchangedValueIsNewsOnlyToAPathThatHasSeenItsOwn` in `internal/process`.
