# A slow look-up leaves an incident

**Found by.** The remainder of [an earlier fix](2027-01-08-outage-stops-short-run.md).

**How it showed.** If finding a called model, a decision or a form took seconds while a timer was due, the run got `RUN_TOO_LONG`, and an operator had to resolve that.

**Cause.** The whole run was stopped so that the timer kept its 5 s.

**Fix.** Only the element that waits is stopped, and its family resolves that incident by itself, behind the inputs that are queued. The journal still shows it, since the timer has passed the element.

**Test.** `TestABindingThatNoLeaderAnswersDoesNotHoldUpATimer` in `internal/shard/binding_test.go`.

**Cost.** None.
