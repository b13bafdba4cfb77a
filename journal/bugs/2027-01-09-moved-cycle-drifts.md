# moved-cycle-drifts: a cycle without a start slid to the 28th

**Found by.** The independent check of the interpreter at `41c8fb7b`.

**How it showed.** After one occurrence was moved, a monthly cycle stayed on the 28th, and a cycle in Berlin lost its zone. `R/P1M` that began on a 31st slid too.

**Cause.** Without a start, each period is added to the last due time, in UTC. A move dropped the start.

**Fix.** A cycle whose period varies in length gets the time from which it counts as its start, in its former zone (`Cycle.From`). That covers moves, new timers and timer start events.

**Test.** `TestScenarios/monthly_cycles` in `internal/process`.

**Cost.** A timer's `name` shows that start. Cycles that are running without one go on as before.
