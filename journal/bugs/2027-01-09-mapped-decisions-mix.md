# mapped-decisions-mix

- **Found by** the independent check of the fixes to the core at 4bac5c8d.
- **How it showed.** Two parallel rule tasks whose output mappings had one target gave [2, 2] for [1, 2].
- **Cause.** The fix of [decisions-mix-items-results](2027-01-09-decisions-mix-items-results.md) compared only result variables.
- **Fix.** It compares what the tasks write, which are the targets of their output mappings if they have any.
- **Test.** `TestDecisionsThatMapToOneVariableDoNotMix`.
- **Cost and limits.** This fix has been replaced by that of [second-decision-changes-first](2027-01-09-second-decision-changes-first.md).
