# An evaluation gave null without its cause

- **Found by** the independent check of a46fcb10 against Camunda's FEEL library.
- **How it showed.** `amount > 100` with the text `"250"`, a misspelt member and `number("12,5")` each gave a bare null. A timer for `2031-04-31T10:00:00Z` was told to be "before the year 10000".
- **Cause.** Only the scope knew of anything that had gone wrong, and it knew only of missing variables. Timers had one text for every fault.
- **Fix and cost.** See [the causes of null](../2027-01-10-warnings-and-causes.md#why-a-result-is-null).
- **Tests.** `TestAnEvaluationSaysWhyItGaveNull`, `TestEveryNullOfAnOperatorOrAFunctionHasACause`, `TestAWrongDateAndTimeIsToldItsFault`, and the scenarios `corrections` and `timers`.
