# A batch resumes a child twice

**Found by.** The independent check of the core at 4b37015e.

**How it showed.** A child that was suspended again while the batch was under way was resumed again. 41c8fb7b did not have this.

**Cause.** Nothing remembered the turn that had been brought forward.

**Fix.** The child keeps a mark of it.

**Test.** `TestABatchResumesAChildOnlyOnce` in `internal/shard/preemption_test.go`.

**Cost.** A small row for each such child.
