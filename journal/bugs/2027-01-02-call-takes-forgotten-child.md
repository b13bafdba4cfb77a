# After `recover`, a new call took the result of a child that its parent had forgotten

**How it showed.** A parent lost the step in which it had called a child. It called again, with other variables, and completed with the result or the error of the first child.

**Cause.** A call is named by the version of its parent's journal, and a journal that has gone back uses its versions again. The child's shard took the second call for a repeat.

**Fix.** A call also carries the time at which its wait opened, and the child's shard keeps that and sends it back. If the times differ, the call gets the incident for a lost child, whose resolution calls again.

**Test.** `TestACallTakesNothingFromTheChildOfAForgottenCall` in `internal/shard/loss_repair_test.go` fails without the fix.

**Cost.** 8 bytes in a call's row and in its envelopes, and one more read of that row when the child ends. The forgotten child runs on to its end.

**Review.** An independent review read the fix, and checked that nothing changes the time at which a wait opened. Its test failed with the fix disabled. No new input was tried.
