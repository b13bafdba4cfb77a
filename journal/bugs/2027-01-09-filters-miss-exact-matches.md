# filters-miss-exact-matches

- **Found by** the independent check of the views at 41c8fb7b.
- **How it showed.** A bound with microseconds selected the wrong side, and a task without a name was not found by its id.
- **Cause.** Every bound was rounded down, and the filter had no default name.
- **Fix.** `$lt` and `$gte` round up, and a task without a name shows its id and is found by it.
- **Test.** TestFiltersTakeTimesBetweenMillisecondsAndTasksWithoutNames.
- **Cost and limits.** Equality still rounds down.
