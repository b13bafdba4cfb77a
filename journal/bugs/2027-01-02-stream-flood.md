# A flood of searches or polls on the stream stopped the cluster

**How it showed.** Three streams full of empty searches, or of polls, to each node made all timers of another process about 30 s late.

**Cause.** These requests were posted to the control loop before any bound was looked at, so Raft's messages waited behind all that the memory pool admits.

**Fix.** Everything that a client can have posted there is first weighed on the caller's goroutine: a read of many shards once for each shard, reads of the cluster and of backups, and polls for as long as they are queued. A search that finds no room is refused, and not answered with all its shards missing.

**Test.** `TestAFloodIsRefusedBeforeItReachesTheControlLoop` in `internal/engine/admission_test.go` fails without the fix. Both original reproductions now hold.

**Cost.** A node has at most 20,000 reads of shards under way for searches and counts, where it had 40,000 before shards went missing.

**Review.** An independent review read the other ways by which a request is posted to the control loop, and ran both reproductions again, which held. The job types that polls leave behind had no bound, which is mended as [polled-types-unbounded](2027-01-02-polled-types-unbounded.md).
