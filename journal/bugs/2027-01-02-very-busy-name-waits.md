# While the shard of a very busy signal name was down, other shards did not deliver it

**How it showed.** A shard that first subscribed after a name had had 16,384 signals within the dedup window declined fallback broadcasts of that name.

**Cause.** A shard learned a name's earlier request ids in one receipt, which is bounded. Without them it cannot tell a new signal from a repeat.

**Fix.** The ids come in pages, and the shard's waits open with the last (`internal/shard/signal_past.go`). So every shard with an open wait can deliver by itself.

**Test.** `TestASignalOfAVeryBusyNameIsDeliveredWhileItsShardIsDown` and `TestASignalWaitOpensOnlyWithTheLastPageOfItsNamesPast` in `internal/shard/signal_fallback_test.go` fail without the fix.

**Cost.** A shard's first wait for a name takes one more exchange with the name's shard for each 16,384 signals within the dedup window, and the request that opens it waits too.
The shard stores 8 bytes for each of them. So as not to fetch them often, it stays in the directory for up to 8 minutes after its last wait. Three records have new fields.

**Review.** Splits of both shards, accepted losses in both, a late repeat of a page and a new signal were put between two pages, and the fix held (`TestANamesPastIsCompleteWhateverHappensBetweenItsPages`). A shard whose accepted loss includes a signal's delivery takes a repeat of that signal for new, as it did before.
