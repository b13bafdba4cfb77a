# A date that was moved and has fired can fire again

**Found by** the independent check of the core at 954f2048. `41c8fb7b` has it too.

**How it shows.** An operator moves the date of a non-interrupting event subprocess, and it fires. The model's date passes. An interrupting event subprocess begins, and the operator moves its token back. The first one runs again.

**Cause.** The scope [remembers the date that fired](2027-01-09-move-refires-date.md), which is the moved one, and compares that with the model's.

**Fix.** The move journals the model's date, and the scope counts that as used up once the moved timer fires (`internal/process/timer_move.go`).

**Test.** `TestADateThatWasMovedFiresOnce` in `internal/shard/moves_test.go`. Its first story fails without the fix.

**Cost.** A few bytes in the event of such a move.
