# Cells and attributes were misread without a warning

- **Found by** the independent check of a46fcb10 with files as people type them.
- **How it showed.** `< 1,000` was two tests, `100-500` was -400, `Oslo` was a missing variable, and `${team}` was a group of that name. `millrace check` passed them all.
- **Cause.** They are valid, and any engine reads them so. Nothing looked for what their author must have meant.
- **Fix and limits.** Warnings, since a refusal would break models that mean them. See [cells and attributes](../2027-01-10-warnings-and-causes.md#cells-and-attributes).
- **Tests.** `TestCellsThatCannotMeanWhatTheirAuthorDid`, `TestAttributesThatCannotMeanWhatTheirAuthorDid` and `TestTheExamplesHaveNoWarnings`.
