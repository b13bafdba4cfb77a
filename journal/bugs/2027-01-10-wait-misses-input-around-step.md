# A wait behind a timer misses an input around a step of the clocks

[An independent check](../runs/2027-01-10-check-of-steps-of-the-clocks.md) found three cases on real nodes. `7db3989f` has them too, and they are open.

1. After the clocks are set back by over 2 s, a new duration is late by the step, and the wait behind it misses what is sent meanwhile.
2. A signal that is sent within about 350 ms after the clocks have stepped over a due time is missed, because the step is not logged yet.
3. If the clocks pass a due time and are set back before the timer fires, the wait counts from their second passing.

**Cause.** One number serves for order and as the time of day. [Two times](../2027-01-10-two-times.md) is the proposed cure, and has to be checked against these.

**Test.** `wait_misses_input_around_step.py` under `e2e/testdata/open` shows the first, and is expected to fail.
