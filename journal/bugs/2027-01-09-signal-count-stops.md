# A signal's count stops at 16 late instances

**Found by.** The independent check of clients' recorded requests at `41c8fb7b`.

**How it showed.** 300 resumed instances took a signal, whose status said 16 for good.

**Cause.** Repeats of their reports were recognized by a list of 16 entries.

**Fix.** Each such instance has a row beside the signal, until that is deleted.

**Test.** `TestASignalCountsEveryInstanceThatCollectsItOnce` in `internal/shard/status_test.go`.

**Cost.** That row. No reply waits for the report, so the count follows a resumption by a round trip.
