# A migration drops the compensation of an event subprocess that completed before the upgrade

**Found by** the independent check of the narrowing of [old-event-subprocess-uncompensated](2027-01-09-old-instances-lack-data.md).

**How it showed.** Of four runs, three of them before the upgrade, only one was compensated after a migration with `mapUnchanged`.

**Cause.** The migration's plan did not look at the completions that the fold keeps aside, so it mapped none of their activities.

**Fix and cost.** It treats them as any others, and is refused if one would be lost. A migration under an earlier release kept only what it mapped.

**Test.** `e2e/testdata/upgrade/old_event_subprocess_dropped.py`.
