# A search for open jobs was wrong, and said that it was exact, once a journal had passed 4 MiB

**How it showed.** Filters on `errorMessage`, `creationTime` and `hasFailedWithRetriesLeft` missed an open job that had failed once, or returned it wrongly.

**Cause.** Only a replay of the whole journal knew a job's failures. When that was too long, the search judged the job as if it had had none.

**Fix.** A job remembers the versions of its creation and of its latest update, failure and error. A search for open jobs reads those events, and never replays. An open job also keeps its place among the results through a retry.

**Test.** `TestAnOpenJobIsTheSameHoweverLongItsJournal` in `internal/view/exact_test.go` fails without the fix. The original reproduction now holds.

**Cost.** 32 bytes of memory for each token, and four more numbers for each job in an instance snapshot.

**Review.** An independent review read the fix, saw its test fail when a snapshot forgets the latest failure, and reran the original reproduction, which held.
A third took six jobs through random failures, errors, back-offs and updates on real nodes. Each read the same in a journal of over 4 MiB as in its replay, also after a restart.
