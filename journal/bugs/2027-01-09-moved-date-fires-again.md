# A date that was moved and has fired can fire again

**Found by** the independent check of the core at 954f2048. `41c8fb7b` has it too.

**How it shows.** An operator moves the date of a non-interrupting event subprocess, and it fires. The model's date passes. An interrupting event subprocess begins, and the operator moves its token back. The first one runs again.

**Cause.** The scope [remembers the date that fired](2027-01-09-move-refires-date.md), which is the moved one, and compares that with the model's.

**Still open.** A moved timer would have to keep its first date, also in snapshots. There was no time to try that.

**Test.** `TestADateThatWasMovedAndHasFiredDoesNotFireAgain` in `internal/shard/moves_test.go` is expected to fail.
