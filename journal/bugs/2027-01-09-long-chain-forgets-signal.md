# A signal reaches a wait at the end of its own long chain

**Found by.** `TestEachInputReachesJustTheWaitsThatItsTimeAllows`, which now excuses this case for thrown signals.

**How it showed.** A signal led, through 16 further signals, to a wait of another instance. It reached that wait's shard only then, still unacknowledged, and the wait took it. No instance had it twice.

**Cause.** A [cause's past](../2027-01-09-a-cause-names-its-past.md) lists 16 signals, and its summary of the others goes by when they were logged. With a list of 256 the seed passes.

**Still open.** Any bounded list has such a chain. A summary that covered signals which have yet to arrive would also cover others of the same name, and a loop would lose those.

**Test.** `TestASignalDoesNotReachAWaitAtTheEndOfItsOwnLongChain` in `internal/shard/past_test.go` is expected to fail.
