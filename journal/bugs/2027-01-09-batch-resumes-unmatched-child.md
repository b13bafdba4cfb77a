# A batch for a signal resumes children that it never reached

**Found by.** The independent check of the core at 4b37015e.

**How it showed.** A resumption with the filter `signalKey` changed a child that the search left out. 41c8fb7b did not have this.

**Cause.** A turn that is brought forward is judged from the instance alone, which does not say what signals have reached it.

**Fix.** Such a turn looks for the signal in the member's journal, a slice at a time. The first fix brought no turn forward with that filter, so a parent's deadline could pass the result that its child had queued.

**Test.** `TestABatchForASignalResumesOnlyWhatItsSearchHasFound` and `TestABatchForASignalResumesAFamilyTogether` in `internal/shard/preemption_test.go`.

**Cost.** The family waits while those journals are read.
