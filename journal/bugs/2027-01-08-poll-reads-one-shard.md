# A poll gets the jobs of only one shard

**How it showed.** On `55b86ba7`, a worker that asked for 32 of 320 waiting jobs at a time needed 12 polls on 3 shards, 48 on 48 and 157 on 192. In the simulation of this build, 64 jobs on 24 shards take 21 polls.

**Cause.** `match` in `cluster/dispatch` pairs a poll with one shard, and the poll is answered as soon as that gives any job.

**Fix.** A poll is divided among up to 32 shards at once. [The journal](../2027-01-08-job-hints.md) has the design.

**Test.** `TestAPollIsFilledFromSeveralShards` in `internal/testing/sim/job_hints_test.go`.

**Cost.** None.
