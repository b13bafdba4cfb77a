# scoped-decisions-mix

- **Found by** the independent check of the fixes to the core at 5fbaf270.
- **How it showed.** Two parallel subprocesses each mapped the result of their rule task to one variable, and their paths read [2, 2] where 41c8fb7b gave [1, 2].
- **Cause.** The fix of [mapped-decisions-mix](2027-01-09-mapped-decisions-mix.md) looked only at a task's own output mappings.
- **Fix.** Those of the scopes around it count too.
- **Test.** `TestDecisionsWhoseSubProcessesMapToOneVariableDoNotMix`.
- **Cost and limits.** A rule task and a parallel script that write one variable still raced; see [decision-races-script](2027-01-09-decision-races-script.md), whose fix has replaced this one.
