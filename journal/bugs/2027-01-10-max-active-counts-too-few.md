# A node that had just started passed a job type's limit

**Found by** the project's own reading. The simulation reproduces it.

**How it showed.** A limit of 3 was set while a node was down. The node came back behind 12 MB of deployments, and its workers got all 100 jobs.

**Cause.** It served polls by the catalog that it had saved.

**Fix.** Until its cache of the catalog has settled, a node holds polls, for up to 3 s after its start. After that it refuses them with 503 while a live node has stated a later version.
Waiting for the settling alone would have made jobs depend on the catalog, or on most of the node's peers.

**Wrong guesses.** Without the large deployments the bug did not show, since the catalog's changes arrive before the first job. With the 3 s alone, three of six seeds still gave 10 jobs.

**Cost.** A node that starts without the catalog serves its first poll up to 3 s later.

**The renewal of a lapsed lease** is [still open](2027-01-10-renewal-passes-job-limit.md), and does less harm. It hands out nothing, and its worker is at work on the job whether or not it is refused. Accepting it makes the job count again, so no
further one goes out until there is room. Refusing it would send the job to a second worker, and more would be at work.

**Test.** `TestANodeThatHasJustStartedObeysALimitThatWasSetWithoutIt` in `internal/testing/sim`.
