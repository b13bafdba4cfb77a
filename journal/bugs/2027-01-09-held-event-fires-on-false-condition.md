# After a resumption, an event happened although the one before had made its condition false

**Found by** the independent check of the core at 954f2048. `41c8fb7b` does not have it.

**How it showed.** Two catch events waited for `free > 0`, and each mapped `free` to `free - 1`. It was set to 1 during a suspension. Both went on, and left -1.

**Cause.** A suspended instance checks all its waits against the same values, and holds their events. A held event was not checked again, so that a later request could not take it back.

**Fix.** If the resumed run changes a variable of a held event whose condition was still true, that is checked again (`internal/process/suspended_conditions.go`).
The independent check of e551efc2 showed that this took back the event of a later write, so it goes only for the events of one write.

**Test.** Six stories of `TestASuspensionOfAFamilyLeavesTheSameJobs` in `internal/shard/suspended_call_tree_test.go`. "An event makes the next one's condition false" fails without the fix, and "an event does not take back that of a later write" fails at e551efc2.

**Cost.** One more evaluation and event for such a wait.
