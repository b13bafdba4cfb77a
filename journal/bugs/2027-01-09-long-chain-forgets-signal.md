# A signal reaches a wait at the end of its own long chain

**Found by.** `TestEachInputReachesJustTheWaitsThatItsTimeAllows`, which now excuses this case for thrown signals.

**How it showed.** A signal led, through 16 further signals, to a wait of another instance. It reached that wait's shard only then, still unacknowledged, and the wait took it. No instance had it twice.

**Cause.** A [cause's past](../2027-01-09-a-cause-names-its-past.md) lists 16 signals, and its summary of the others goes by when they were logged. With a list of 256 the seed passes.

**Tried.** "Try letting the summary of a past cover signals that are on their way" (0581541a, reverted by 9840bd23) passes the test below. But a loop then took 17 of 40 signals, and a chain of 150 throws lost one.

**Still open.** Let n signals of one name be on their way to a shard. Since signals arrive in any order, a chain elsewhere can have taken any subset of them, and its wait on that shard must get just the others.
So the envelope that opens the wait needs n bits, and an outage lets n grow without a bound, while a log entry has one (P10). The wait could instead ask the shards of its chain, which P9 forbids. Of the two possible errors, this one loses nothing.

**Test.** `TestASignalDoesNotReachAWaitAtTheEndOfItsOwnLongChain` in `internal/shard/past_test.go` is expected to fail.
