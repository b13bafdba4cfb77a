# An update of jobs by filter passed over those that had failed

**Found by** an independent check of `7db3989f`.

**How it showed.** Of three matching jobs, it changed only the one that was neither in a back-off nor had an incident, and ended as `COMPLETED` with no failure.

**Cause.** The plan added the state `CREATED` to its filter, because a search of an instance's present state and the judge looked only at the waits of jobs that can be activated.

**Fix.** The plan asks for jobs without an `endTime`. The search and the judge both take every open job from its element, and describe it by one function. So no journal is replayed, however long it is.

**Cost.** A search of open jobs goes through an instance's elements instead of its waits.

**Test.** `TestAnUpdateOfJobsReachesEveryOpenJobThatASearchFinds` in `internal/view` also compares each item with the one that the journal gives.
