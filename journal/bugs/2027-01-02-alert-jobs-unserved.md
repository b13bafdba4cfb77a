# Jobs that no worker had ever asked for were not reported as unserved

**How it showed.** With a job every 20 s and no worker, the idle time was 10 s after 150 s. Neither the alert nor the API reported it.

**Cause.** A shard's idle time began when its own first job was offered, and the least of all shards counted. So each job that reached another shard passed for a worker.

**Fix.** A shard reports two times: how long its jobs have waited unasked, and how long ago a worker really asked or its leader was elected. The greatest of the first and the least of the second must both pass the limit.

**Test.** `TestJobsThatTrickleInWithoutAWorkerAreUnserved` in `internal/testing/sim`, and the rules' test. Both fail without the fix, and the reproduction now holds.

**Cost.** `millrace_jobs_idle_seconds` now counts from the last request, however young the jobs are. The new `millrace_jobs_unserved_seconds` has their wait. A new leader still delays the alert by up to two minutes.

**Review.** An independent review read the fix, ran the simulation's test with 20 seeds, and ran `make test-alerts`, in which a real Prometheus paged after 140 s.
A third let a worker empty one shard of real nodes, and the rule was met 97 s after that poll. That is [mended](2027-01-02-last-job-hides-worker.md): it is now met only after the two minutes.
