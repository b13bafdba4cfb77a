# One wrong clock beside a slow link takes the cluster's time off the right clocks

**Found by** an [independent check](../runs/2027-01-10-check-of-the-promises.md), on three real nodes. No release has it.

**How it showed.** After such a fault, two timers were due 63 and 107 µs before their requests were sent plus their durations, and four stamps were 2 ms behind the clocks.

**Cause.** The catalog's clocks then bound the time on one side only, so the interval widens on the other. The fix of [small-step-slows-writes](2027-01-10-small-step-slows-writes.md) moved
the keeper's aim whenever one end could not reach the clocks in one turn. So it also pulled in the end that was right, and the two met half way.

**Fix.** The aim moves only if the clocks lie outside the interval. An interval that has the right time keeps it.

**Test.** `TestNarrowingKeepsRightClocksInsideTheInterval`.
