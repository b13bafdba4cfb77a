# event-subprocess-not-compensated: completions in event subprocesses were dropped

**Found by.** The independent check of the interpreter at `41c8fb7b`.

**How it showed.** An activity with a handler completed in an event subprocess, and a later compensation of the process left it out.

**Cause.** The fold dropped those completions on purpose, although the manual made no such exception.

**Fix.** They pass to the scope around, as those of any subprocess do. The completing event says so, so old journals fold as before.

**Test.** `TestScenarios/compensated_event_subprocess` in `internal/process`.

**Cost.** Such handlers now run, and the kept variables count towards the limit. Event subprocesses that completed before the upgrade stay uncompensated.
