# cancelled-batch-leaves-incident: a turn that would cancel nothing stopped runs

**Found by.** The independent check of the views and batch operations at `41c8fb7b`.

**How it showed.** After a batch cancellation had itself been cancelled, finite runs of an instance stopped with `RUN_TOO_LONG`.

**Cause.** Its queued turn still counted as a cancellation, so the runs ahead of it shared one bound. A turn whose instance no longer met the filter did the same.

**Fix.** Before a family goes on, it takes such void turns out of its queue (`dismissVoidTurns`).

**Test.** `TestATurnThatWillCancelNothingStopsNoRun` in `internal/view`.

**Cost.** While a cancellation's turn is queued, the filter is tried once in each commit that advances the instance. An instance that fails it then is left alone, even if it would have met it again at the end of its run.
