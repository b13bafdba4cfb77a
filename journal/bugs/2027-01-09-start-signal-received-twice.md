# The signal that starts an instance reaches its later wait too

**Found by.** The independent check of delivery at `41c8fb7b`.

**How it showed.** An instance started on a signal, took a buffered message, and waited for that name. Its journal had the same signal twice. One that was created suspended did the same.

**Cause.** The instance was marked only if the signal's cause was late, but a run can become late afterwards.

**Fix.** [A cause names its past](../2027-01-09-a-cause-names-its-past.md), which includes the signal of a start.

**Test.** `TestTheSignalThatStartsAnInstanceDoesNotReachItsLaterWait` in `internal/shard/causal_history_test.go`.

**Cost.** See that entry.
