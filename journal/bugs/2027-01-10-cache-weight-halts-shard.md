# A negative weight in the instance cache halted shards

**How it showed.** An independent check gave a task 40 KB by an input mapping, and its worker returned 40 KB that pack well. After a checkpoint and any event that emptied the cache, all nine replicas panicked with "the instance cache counts -536085 bytes".

**Cause.** A snapshot's unread blobs were counted as absent, and that count was taken off the instance's size. It stayed when an element ended without reading its blob. It was then taken off other variables, and so was what packing had saved on those. A check on the cache's sum turned the bad estimate into a halt.

**Fix.** The instance counts what has come into memory: the rows that it has read, and the events that it has folded. Its size is the smaller of that and its total. Nothing is subtracted, so nothing needs to notice a drop, and the check is gone.
A lower bound of zero would have ended the halt too, but an instance that holds 40 KB would still have weighed 1.5 KB, and the cache would have outgrown its budget.

**Cost.** An instance that stays in the cache through many steps is overestimated, up to its total size, until it is loaded again. No row depends on the estimate, so `millrace-v4` has the fix too.

**Test.** `TestAnInstanceWeighsWhatItHoldsAfterDroppingAVariableUnread` in `internal/shard`.
