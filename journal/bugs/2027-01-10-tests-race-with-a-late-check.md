# Tests of documents raced with a check that was still under way

**How it showed.** The race detector failed a new test in a full run at `e43a8775`. Repeated runs then failed two older ones.

**Cause.** A node's admission may return before its check of the shards has ended. The tests replaced that node's store meanwhile, and their mock gave the same list of discards to every caller. The product does neither.

**Fix.** The tests swap the store atomically, and the mock copies its answers. No assertion changed, and 42 runs of the package then passed under the race detector.
