# A read error that passed made a node give up the only copy of a shard

**How it showed.** Reads failed for 10 s on a cluster of one, and no byte changed. The shard then waited for `millrace recover`, which would have dropped it.

**Cause.** One input/output error counted as damage, a discarded store was never looked at again, and the next discard deleted it. A log that could not be read at start-up was treated alike.

**Fix.** Such a store is kept as `ID.unreadable`. While the replica lacks its rows it verifies that store from time to time, and puts it back once it is sound (`raft/replica/scrub.go`). An empty store never displaces a discarded one.
A node that is the whole cluster refuses to start on an unreadable log, and any other node keeps that log in a folder of its own.

**Test.** `TestAReadErrorThatPassesLosesNoStore` in `internal/testing/sim/read_errors_test.go` strikes one node and all three, and fails without the fix. See also `TestAnEmptyStoreDoesNotDisplaceADiscardedOne` and `TestTheOnlyCopyOfALogOutlastsAReadError`.
The reproduction now serves all its instances again.

**Cost.** A shard without another copy is back up to 15 s after the errors end, plus the time to read its store. A node whose log fails a read still exits, and has to be restarted. If all nodes of a cluster start on unreadable logs, the shards wait until an operator moves those back.

**Review.** An independent review read the fix, reran the reproduction, ran the test with 30 timings, and saw it fail without the salvage. Nothing broke. Another independent review let errors come and go on changing sets of a store's files, on one node and on all three, and killed the nodes in the middle of their writes. In 20 runs, every shard came back whole and unaided.
