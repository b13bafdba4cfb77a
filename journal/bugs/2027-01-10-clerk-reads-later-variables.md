# A clerk could read what was written after the task's end

**Found by** an independent check of `7db3989f`.

**How it showed.** About 200 searches with `$like` spelt out an account number that a worker had written after the clerk's task.

**Cause.** The filter judged an ended task by the instance's present variables. On the batching stream, each item also had the instance's present state and incidents.

**Fix.** For a caller who may not read the instance, an ended task is judged by its scopes at its end, and an item has only what the task itself shows. Variables are judged only once the task is known to be the caller's, so the cost of a filter tells nothing of other tasks' values.

**Cost.** Such a search replays the journal once more for each of the clerk's ended tasks that meets the rest of the filter. An item still has the journal's version, which says how busy the instance is.

**Test.** `TestWhatARoleCannotReadChangesNoneOfItsAnswers` in `internal/node` tries each filter, order and count of each narrow role before and after changes that the role cannot read.
