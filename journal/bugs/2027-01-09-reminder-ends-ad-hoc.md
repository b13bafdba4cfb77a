# reminder-ends-ad-hoc: an event subprocess completed an unused subprocess

**Found by.** The independent check of the interpreter at `41c8fb7b`.

**How it showed.** An ad-hoc subprocess that waited for its first activation completed when a non-interrupting reminder did. Terminating the reminder terminated the instance.

**Cause.** An empty scope was completed, and nothing recorded whether a path had ever begun.

**Fix.** The event that starts the event subprocess marks such a subprocess as unused until a path begins.

**Test.** `TestScenarios/ad_hoc_reminders` in `internal/process`.

**Cost.** One more bit in snapshots. A reminder that is running during the upgrade still ends its subprocess.
