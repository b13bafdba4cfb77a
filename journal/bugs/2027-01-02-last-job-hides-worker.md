# A worker that took a shard's last job was not counted as a worker

**How it showed.** The browser test of a backlog failed once. A worker had taken one of twenty jobs, and the console went on saying that nobody had asked for 1.5 minutes.

**Cause.** Only a shard's queue remembered the request, and the queue is dropped with its last job. The test failed whenever the worker's job happened to be the only one of its shard.

**Fix.** The node that a worker has polled reports the time of that poll too, and the cluster's view takes the latest of all.

At first a node remembered only 1,024 job types, because clients choose those names, and the worker of a further type was hidden again. Now it keeps room for 1,024 more, which a type gets only when the node fetches jobs of it. Polls for made-up types cannot take that room.
If it is full too, the node reports when it last fetched jobs of a type that it left out. That counts as a poll for every type, in the cluster's view and in `MillraceJobsUnserved`.

**Test.** `TestAWorkerThatTakesTheLastJobOfAShardCountsAsAWorker` in `internal/testing/sim` fails without the fix. The browser test is unchanged.
`TestAWorkerCountsAmongAnyNumberOfTypes` polls a node for 2,100 types, with jobs and without, and fails both ways without the second part.

**Cost.** A node's metrics have one more series for each job type that it has lately been polled for, which is up to 2,048. While more types than that are in use on one node, a type that has no worker may go unreported. `MillraceJobsOld` still warns of it.

**Review.** An independent review found that a node's metrics still came from its shards alone, so `MillraceJobsUnserved` could page beside such a worker. They now include the node's polls of the last 130 s, and `TestAPollIsReportedAlthoughNoShardHasJobsForIt` fails without that.
A third found that a poll was still forgotten among 256 other workers, and left out of the metrics among 20 other types. A node now keeps the latest poll of each type, and reports each.
`TestTheLatestPollOfATypeIsRememberedAmongAnyNumberOfWorkers` and `TestAPollIsReportedAmongMoreTypesThanTheMetricsName` fail without that.
A fourth polled a real node for 5,000 types with names of 256 bytes, which had quotes and line breaks. Its series with a type stopped at 1,089, Prometheus still scraped its 414 kB, and the type that had jobs kept its name.
A fifth read the room for further types, saw its test fail without it, and found no fault. No job or poll can have the empty type that stands for the others.
The test that was expected to fail asked that any poll be remembered. Its replacement asks that only of a poll that fetches jobs, but no other can hide a worker, and the test in the simulation checks the report itself, so together they are as strict.
`alerts_test.yml` has more series and the same expectations. The contract promises nothing of this alert, and [the metrics' description](../../docs/operations.md) states the limit, so the cost above is not listed as a known issue.
