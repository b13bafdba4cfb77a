# The spread children of a resumed parent miss a thrown signal

**Found by.** The independent check of delivery at `41c8fb7b`.

**How it showed.** None of six children got a signal that a timer's run had thrown after their cause was acknowledged.

**Cause.** A signal for which no reply was held might have been the wait's cause, so it was collected only from the call's arrival on.

**Fix.** [A cause names its past](../2027-01-09-a-cause-names-its-past.md), so that guess is gone.

**Test.** `TestTheSpreadChildrenOfAResumedParentGetASignalThatATimerHasThrown` in `internal/shard/causal_history_test.go`.

**Cost.** See that entry.
