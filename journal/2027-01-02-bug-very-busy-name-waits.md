# While the shard of a very busy signal name is down, other shards do not deliver it

**How it showed.** A shard that first subscribed after a name had had 16,384 signals within the dedup window declines fallback broadcasts of that name. The signal is unknown, and is delivered once when the name's shard is back.

**Cause.** A shard learns a name's earlier request ids in one receipt, which is bounded. Without them it cannot tell a new signal from a repeat.

**Still open.** No fix has been tried yet. The ids could be fetched in pages after the registration.

**Test.** `TestASignalOfAVeryBusyNameIsDeliveredWhileItsShardIsDown` in `internal/shard/known_issues_test.go` is expected to fail.
