# A worker that took a shard's last job was not counted as a worker

**How it showed.** The browser test of a backlog failed once. A worker had taken one of twenty jobs, and the console went on saying that nobody had asked for 1.5 minutes.

**Cause.** Only a shard's queue remembered the request, and the queue is dropped with its last job. The test failed whenever the worker's job happened to be the only one of its shard.

**Fix.** The node that a worker has polled reports the time of that poll too, and the cluster's view takes the latest of all.

**Test.** `TestAWorkerThatTakesTheLastJobOfAShardCountsAsAWorker` in `internal/testing/sim` fails without the fix. The browser test is unchanged.

**Cost.** A node's metrics have one more series for each job type that it has lately been polled for.

**Still open.** A node remembers the polls of only 1,024 job types, because clients choose those names (`many-types-hide-worker`). The workers of further types are known only to the shards.
`TestAPollIsRememberedAmongAnyNumberOfTypes` in `internal/cluster/dispatch` shows that, and is expected to fail.

**Review.** A second person found that a node's metrics still came from its shards alone, so `MillraceJobsUnserved` could page beside such a worker. They now include the node's polls of the last 130 s, and `TestAPollIsReportedAlthoughNoShardHasJobsForIt` fails without that.
A third found that a poll was still forgotten among 256 other workers, and left out of the metrics among 20 other types. A node now keeps the latest poll of each type, and reports each.
`TestTheLatestPollOfATypeIsRememberedAmongAnyNumberOfWorkers` and `TestAPollIsReportedAmongMoreTypesThanTheMetricsName` fail without that.
A fourth polled a real node for 5,000 types with names of 256 bytes, which had quotes and line breaks. Its series with a type stopped at 1,089, Prometheus still scraped its 414 kB, and the type that had jobs kept its name.
