# An outage makes a timer late, and the message for the wait behind it expires

**Found by.** An independent check of a46fcb10: 20 of 20 instances waited for ever after an outage of 8 s, with no note.

**Cause.** The run of a timer counted from its firing.

**Fix.** It counts from the due time (`timers/effective_time.go`), and so does the run of a timer start event. A timer that was set for the past, or that a
suspension held, counts from the millisecond after its setting or the resumption. Without that millisecond, a timer of zero would hand
the signal or the message that set it to the wait behind it.

The first idea was to take the time under which the timer's row is filed. That fails for the second and later occurrences that a cycle has
missed, and for a date that passes behind a late timer, since those are set after their due times. So the row of an overdue timer
keeps the cause that set it, if that was before the due time.

A duration behind a late timer still runs from the firing. P5 demands that of a duration that a request has caused, and nobody would want
a hold of 48 hours shortened by an outage.

Messages are kept for the dedup window past their expiry, and signals for an hour. A wait that is later than that now says so in its journal
(`families/missed.go`), whether it opened late or its mailbox answered late.

**Test.** `internal/shard/late_timer_test.go`. `FuzzAMessageThatExpiresWithNothingUnderWayIsNeverDelivered` now counts a timer that is due as under way.

**Cost.** A signal wait behind a timer keeps its cause in its row, about 20 bytes.
