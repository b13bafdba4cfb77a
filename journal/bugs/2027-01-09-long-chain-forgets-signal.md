# A signal reaches a wait at the end of its own long chain

**Found by.** `TestEachInputReachesJustTheWaitsThatItsTimeAllows`, which now excuses this case for thrown signals.

**How it showed.** A signal led, through 16 further signals, to a wait of another instance. It reached that wait's shard only then, still unacknowledged, and the wait took it. No instance had it twice.

**Cause.** A [cause's past](../2027-01-09-a-cause-names-its-past.md) lists 16 signals, and its summary of the others goes by when they were logged. With a list of 256 the seed passes.

**Tried.** "Try letting the summary of a past cover signals that are on their way" (0581541a, reverted by 9840bd23) passes the test below. But a loop then took 17 of 40 signals, and a chain of 150 throws lost one.

**What that left open.** Let n signals of one name be on their way to a shard. Since signals arrive in any order, a chain elsewhere can have taken any subset of them, and its wait on that shard must get just the others.
So the envelope that opens the wait needs n bits, and an outage lets n grow without a bound, while a log entry has one (P10). The wait could instead ask the shards of its chain, which P9 forbids. Of the two possible errors, this one loses nothing.

**Ended** by [one time for the cluster](../2027-01-10-one-time.md). A signal carries the time at which its name's shard logged it, and a past notes the latest such time of its unlisted signals. A wait passes over a signal of those names that was sent by then, and caused no later than the wait. Such a signal either caused the wait or preceded its cause, so P3 does not owe it. The proof above assumed that it was owed.

**Test.** `TestASignalDoesNotReachAWaitAtTheEndOfItsOwnLongChain` in `internal/shard/causal_history_test.go` fails on `a46fcb10`.
