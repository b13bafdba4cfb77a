# A batch resumes siblings one after another

**Found by.** The independent check of the core at 4b37015e.

**How it showed.** Two suspended children had queued their answers. The older child's won the race, although it was the later one.

**Cause.** A resumption brought forward only the turns of the members below it.

**Fix.** It begins at the top of the family.

**Test.** `TestABatchResumesSiblingsTogether` in `internal/shard/preemption_test.go`.

**Cost.** Each member is loaded once more.
