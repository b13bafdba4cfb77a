# explanation-misleads

- **Found by** the independent check of the console at 41c8fb7b.
- **How it showed.** An explanation went stale, advised completing a cancelled task, and a child's incident had another element's name.
- **Cause.** The explanation was tied to no version, the task's state was not read, and names came from the caller's model.
- **Fix.** An explanation has a time and goes when the instance moves on. A task that waits for listeners says so. A child's element keeps its id.
- **Later fixes.** `why` did not look at attempts that had gone wrong. An instance now names its untaken messages, a back-off names its failure, and a leader counts the leases that run out.
- **Test.** console/test/offers.spec.ts and console/test/explain.spec.ts.
- **Cost and limits.** The count of leases begins anew under each leader, and covers 16,384 jobs of a shard. An untaken message whose name differs in more than case and punctuation is mentioned, but is no trouble, since it may be for a later step.
