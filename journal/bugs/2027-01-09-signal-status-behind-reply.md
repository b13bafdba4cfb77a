# A signal's status lags behind its acknowledgement

**Found by.** The independent check of clients' recorded requests at `41c8fb7b`.

**How it showed.** Up to a third of the reads straight after an acknowledgement said that the signal was incomplete.

**Cause.** The reply left on receipts that were not in the log yet, and the status is read from the rows.

**Fix.** The reply goes by the same row. A read of a message's status already waited for the answer to its offer, but gave the old status after 2 s. It is now refused instead.

**Test.** `TestASignalIsNotAcknowledgedBeforeItsStatusIsComplete` in `internal/shard/status_test.go`.

**Cost.** One more commit for a signal with subscribers on other shards. A message's status cannot be read while it is on offer to a shard that is down.
