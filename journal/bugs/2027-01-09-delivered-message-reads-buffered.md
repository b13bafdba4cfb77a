# A delivered message reads as buffered

**Found by.** The independent check of replication at 41c8fb7b.

**How it showed.** While two disks stalled for over 2 s, an acknowledged message that was in its instance's journal had the status `BUFFERED`.

**Cause.** The reply leaves a commit before the mailbox records the delivery. A read waited 2 s for that, and then gave the old status.

**Fix.** It gets 503 instead (`shardhost/status_waiters.go`).

**Test.** `TestAMessageOnOfferToASilentShardDoesNotReadAsBuffered` in `internal/testing/sim/outage_test.go`.

**Cost.** A message's status cannot be read while it is on offer to a shard that is down.
