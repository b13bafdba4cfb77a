# A quarantine undid what clients had been told

- **Found by** an independent check of c7dc74d8, which caused it, on real processes with a planted panic.
- **How it showed.** A sound build started ten instances and confirmed the completion of their jobs. The nodes were then restarted with a build that panics in those instances' first step,
  all at once or one by one, and by SIGKILL or SIGTERM. The cluster became ready, and all ten were back at their start event with `ENGINE_PANIC`. The completions were gone.
- **Cause.** The leader took it that nobody had passed an entry if all replicas had halted at it. But they replay their logs from a checkpoint, so they also halt at entries that another build,
  or the same one with other caches, has applied and answered. The order changed such an entry's outcome, and later entries then found no job.
- **Fix.** A replica counts towards an order only if it meets the entry for the first time: that lies beyond what its log held when its process began, beyond what a lost disk may have held,
  and beyond what the process has applied. Its word must also be under a second old. Otherwise the shard stays halted, and the status says to go back to the earlier build.
- **Cost.** If a node is restarted between the entry and the order, even with the same build, the shard needs a mended build or an operator, as it did before c7dc74d8.
- **Test.** `TestNoQuarantineRewritesWhatHasBeenAnswered` in `internal/testing/sim`.
