# A shard's timers waited for the parses of all the node's other shards

**How it showed.** It was found by reading [the queue of parses](2027-01-02-models-outgrow-cache.md). If 16 shards of a node stopped at one model that takes half a second, it was parsed 16 times in a row, and the last shard's timers waited for 8 s. Apply loops had done that side by side.

**Cause.** A node had one loop for parsing, whatever its cores. The cache was asked when a parse was queued, and not when its turn came.

**Fix.** A node has one such loop for each core (`internal/shardhost/parsers.go`), and a parse looks into the cache again before it begins.

**Test.** `TestAModelThatAnotherShardHasParsedMeanwhileIsNotParsedAgain` in `internal/shard/model_test.go` fails without the fix. `TestALongParseHoldsUpNoOtherWhileACoreIsFree` in `internal/shardhost/parsers_test.go` covers the loops.

**Cost.** As many models as the node has cores can be in the middle of a parse, each with its memory.

**Review.** An independent review read the fix and ran its tests. No new fault was tried.
