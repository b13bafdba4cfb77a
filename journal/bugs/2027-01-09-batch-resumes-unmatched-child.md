# A batch for a signal resumes children that it never reached

**Found by.** The independent check of the core at 4b37015e.

**How it showed.** A resumption with the filter `signalKey` changed a child that the search left out. 41c8fb7b did not have this.

**Cause.** A turn that is brought forward is judged from the instance alone, which does not say what signals have reached it.

**Fix.** With that filter, no turn is brought forward.

**Test.** `TestABatchForASignalResumesOnlyWhatItsSearchHasFound` in `internal/shard/patience_test.go`.

**Cost.** Such a batch resumes the members of a family one by one.
