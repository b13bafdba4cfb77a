# ad-hoc-loses-results: an old copy replaced an output collection

**Found by.** The independent check of the interpreter at `41c8fb7b`.

**How it showed.** Three call activities with default settings returned 10, 20 and 30, and their ad-hoc subprocess collected `[30]`. So did workers that returned what they were given.

**Cause.** The collection is an ordinary local variable. Each child got a copy while it was empty, and its result wrote that back.

**Fix.** A result or a listener's variables from inside the subprocess skip the collection (`sparingCollections`). Deliberate writes stay possible: an output mapping, a `resultVariable`, a client's request, and the subprocess's own job, which is replaced whenever the list grows and so never has an old copy.

**Test.** `TestScenarios/ad_hoc_results` in `internal/process`.

**Cost.** A worker of an inner task can no longer replace the list without an output mapping.
