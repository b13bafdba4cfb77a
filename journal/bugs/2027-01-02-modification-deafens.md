# After some modifications, event subprocesses never listened

**How it showed.** A token was moved off a start event that had an incident or waited for a start listener, or back from the last element while the process's end listener ran. The timer of an event subprocess then never fired.

**Cause.** A process or an event subprocess opens its waits when its start event is left, and a process closes them for good when its end listeners begin.

**Fix.** A modification that terminates such a start event opens the waits, or is refused if it cannot. An activation is refused in a scope with event subprocesses that is ending, by its end listeners or by a terminate end event.

**Test.** The last three models of `internal/process/testdata/scenarios/modification`, which fail without the fix. The original reproduction now holds.

**Cost.** A process with event subprocesses cannot be moved back once its end listeners have begun.

**Review.** An independent review read the fix, saw its test fail with the heart of the fix removed, and ran the original reproduction again, which holds.
A third moved a token out of an interrupting event subprocess, and the scope never listened again. Nor did a process that was moved back from its end listeners and then migrated to a model with an event subprocess. Both are mended by the new event `SCOPE_REOPENED`, with tests in `internal/process/repair_test.go`.
