# decision-races-script

- **Found by** the independent check of the fixes to the core at 5fbaf270.
- **How it showed.** A rule task and a parallel script wrote one variable. 41c8fb7b ended with the decision's value, and later builds with the script's.
- **Cause.** The fix of [lookup-sees-later-variables](2027-01-09-lookup-sees-later-variables.md) brought the writing of a result forward along with its evaluation.
- **Fix and cost.** Those of [second-decision-changes-first](2027-01-09-second-decision-changes-first.md).
- **Test.** `TestADecisionsResultIsWrittenAfterThatOfAParallelScript`.
