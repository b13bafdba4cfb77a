# explanation-misleads

- **Found by** the independent check of the console at 41c8fb7b.
- **How it showed.** An explanation went stale, advised completing a cancelled task, and a child's incident had another element's name.
- **Cause.** The explanation was tied to no version, the task's state was not read, and names came from the caller's model.
- **Fix.** An explanation has a time and goes when the instance moves on. A task that waits for listeners says so. A child's element keeps its id.
- **Test.** console/test/offers.spec.ts. The advice for listeners has no test.
- **Cost and limits.** Still open: a misnamed message sent to the instance, expired leases and a back-off are called "Fine".
