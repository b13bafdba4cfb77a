# A cancellation overtook the step after a signal or a timer

**How it showed.** A signal led to one script and the end of the instance. In a late fan-out, a cancellation that was sent after the delivery terminated the instance, and the script never ran. On an idle shard the instance had completed.

**Cause.** [A late delivery postpones a costly step](2027-01-02-unfit-signals-accepted.md), and so does a late timer. A cancellation did not wait for a paused instance.

**Fix.** A cancellation first gives a paused instance one step, which is all that can have been postponed in that way. If the instance ends in it, the cancellation gets 404. The termination of a child by its parent still [does not wait](2027-01-02-interruption-cuts-off-paths.md).

**Test.** `TestACancellationDoesNotOvertakeTheStepsThatASignalHasPostponed` in `internal/shard/step_allowance_test.go` fails without the fix.

**Cost.** An instance that is in an endless loop runs one more step when it is cancelled.

**Review.** An independent review found that the fix had been lost in a merge, except for instances that wait for a condition, and that its test failed. That is mended.
A third saw the test fail without the mend, and read it for ways to hold up a cancellation. There is none: it runs at most one step, and none in an instance that is suspended or throttled.
