# The statistics of an instance with a very long journal closed the connection with no answer

**How it showed.** On an idle node, the statistics of an instance whose journal had 250 MB got no answer.

**Cause.** Each page of the journal stayed on the request's account until the request ended, so it filled the pool alone and was evicted.

**Fix.** A page is given back once it has been counted. The other routes that read many pages keep them, and are bounded at 8 MiB.

**Test.** `TestStatisticsHoldOnePageOfAJournalAtATime` in `internal/gateway/rest/footprint_test.go` is evicted without the fix. The finding had no script.

**Cost.** None.

**Review.** An independent review only read the fix. A third saw the test fail without it, and asked a real node for the statistics of a journal of 250 MB, once and then ten times at once. All were answered, the node stayed below 1 GB, and another process's timers were 0.2 s late.
