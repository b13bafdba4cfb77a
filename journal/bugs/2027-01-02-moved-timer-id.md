# No event of a moved timer showed its request's id

**How it showed.** The journal had `WAIT_CLOSED` and `TIMER_SCHEDULED`, both without a `requestId`.

**Cause.** Neither kind of event records a request.

**Fix.** The first timer that a request moves is scheduled by a kind of event that does. Readers see it as `TIMER_SCHEDULED`.

**Test.** The last model of `internal/process/testdata/scenarios/timers`, which fails without the fix. The harness checks the same for every moved timer of the random models.

**Cost.** A new kind of event in the stored journal.

**Review.** An independent review read the fix, and saw its test fail with the heart of the fix removed.
A third moved the timers of two items at once, 48 times. Each move showed its request's id on exactly one event.
