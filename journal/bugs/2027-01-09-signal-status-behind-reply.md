# A signal's status lags behind its acknowledgement

**Found by.** The independent check of clients' recorded requests at `41c8fb7b`.

**How it showed.** Up to a third of the reads straight after an acknowledgement said that the signal was incomplete.

**Cause.** The reply leaves on receipts that are not in the log yet, and the status is read from the rows.

**Fix.** The read waits while this leader or an earlier one may have acknowledged the signal, and is refused after 2 s. A read of a message's status already waited in that way, but then gave the old status. It is now refused too.
A first attempt made the reply wait for the rows. That cost every signal a commit, and its acknowledgement if the name's shard failed meanwhile, which a fault test forbids.

**Test.** `TestTheStatusOfAnAcknowledgedSignalIsComplete` in `internal/testing/sim/narrow_signal_test.go`.

**Cost.** A message's status cannot be read while it is on offer to a shard that is down. Nor can a signal's, if only such shards are left and its own has changed leader since.
