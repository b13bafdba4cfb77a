# `millrace dev` refuses starts after its clock has moved

**How it showed.** After `PUT /v2/clock` had passed a timer, the next start got 503 for a second or two.

**Cause.** The timer was a day late by the new time, and late timers are a sign of overload. So was the lag of a cycle.

**Fix.** The leader notices when the wall clock gains a second on the monotonic one between two polls, and counts lateness from there (`shardhost/clock_jumps.go`).

**Test.** `TestMovingTheClockPastTimersGetsNoStartRefused` in `e2e/dev_test.go`.
