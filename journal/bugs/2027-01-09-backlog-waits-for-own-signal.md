# A resumed family's queued inputs wait for the shard of its own signal

**Found by** the review of the third landing. It is the cost of mending [queued-result-passes-thrown-signal](2027-01-09-queued-result-passes-thrown-signal.md), and `41c8fb7b` does not have it.

**How it shows.** A queued input throws a signal for which a member of the family waits, and the shard of that name is down. The later queued inputs, and new requests behind them, wait until it is back. A timer or a cancellation passes after a second. That breaks P9.

**Cause.** The signal must come before those inputs, and only the shard of its name can give it a key.

**Open up to cluster version 3.** "Try giving a resumed family its own signal without the shard of its name" (6288d2e6) delivered it locally, and dropped the copy that came later. The journal then showed the signal without a key, so a search by `signalKey` would miss the instance for good.
A past names signals by their keys too, and the tests of a chain and of a loop of throws failed. To let the inputs pass instead brings back the wrong order. A delay is the least harm, so the attempt was reverted.

**Test.** `TestAResumedFamilyDoesNotWaitForTheShardOfItsOwnSignal` in `internal/shard/resumption_test.go` was expected to fail.

**Mended.** A suspended instance now takes its inputs as they come, under cluster version 4. A throw is held until the resumption, and no input waits for it. `TestAResumedFamilyDoesNotWaitForTheShardOfItsOwnSignal` in `internal/shard` shows it.
