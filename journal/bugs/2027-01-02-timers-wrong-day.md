# The cron weekday `0/1` matched only Sundays, and a moved cycle ignored the move

**How it showed.** `0/1` and `0/2` fired only on Sundays, and `0-0` every day. `R3/2090-01-01T00:00:00Z/PT1H`, moved to now, was next due in 2090.

**Cause.** The parser turned 0 into 7 before it applied a step or ended a range. `MoveTimer` kept the cycle's start.

**Fix.** A step from 0, and a range from 0 to 0, begin at the Sunday before the Monday. A moved interval loses its start. A cron expression keeps its calendar.

**Test.** `TestZeroIsTheSundayThatBeginsTheWeek` in `internal/model/cycle/cycle_test.go` and `TestAMovedCycleCountsFromItsNewTime` in `internal/process/limits_test.go` fail without the fix. The original reproduction holds.

**Cost.** None.

**Review.** An independent review read the fix and ran the reproduction again, which held.
A third compared 513 spellings of a weekday's number, range and step with a plain enumeration, and moved four kinds of cycle before each of their occurrences, into the past and the future. Each fired as often as it should, and on time.
