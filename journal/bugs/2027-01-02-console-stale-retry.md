# "Retry" on a stale row reset the retries of a job

**How it showed.** Somebody had given the job 10 retries and resolved its incident. "Retry" on the old row set them to 1.

**Cause.** The console changed the job and resolved the incident in separate requests, and the incident could change between them.

**Fix.** A retry is one write. A resolution with `giveRetry` gives the job one retry in the same step, and only if that incident is still open and the job has none.

**Test.** The scenario `give_retry` in `internal/process`, and the two tests of a retry that leaves a job's retries in `console/test/slips.spec.ts`. Each fails without the fix.

**Cost.** One more member of a request, which Camunda does not have.

**Review.** The first fix only asked the engine before it changed the job. An independent review gave the job 10 retries between those two requests, in a browser, and saw them replaced. The single write is the mend for that.
A third sent that write to real nodes: sixteen times at once, to a suspended instance, again under its id, and under that id with another body. The job got one retry each time. It also broke no invariant in 1,000 random models.
