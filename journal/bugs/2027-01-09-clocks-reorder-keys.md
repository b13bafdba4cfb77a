# Differing clocks reorder the buffered messages of two keys

**Found by.** `TestEachInputReachesJustTheWaitsThatItsTimeAllows`.

**How it showed.** A suspended instance was owed two messages with different correlation keys, and took the later one first. The clocks of their shards differed by more than the time between them.

**Cause.** A family compares the times at which the two shards stored them.

**Fix.** A family corrects those times by as much as the round trips prove, and gives clocks that may agree the same offset (`families/clocks.go`). Converting each time to its own clock would be wrong by up to a round trip, and so reorder messages that good clocks order rightly. The random test no longer excuses the case.

**What that left open.** The part of an offset that the two round trips hide. Take two runs in which a client publishes to A and then to B, or to B and then to A. Shift the clock of A, and the delays of its links by as much in opposite directions. Every node then
logs the same entries with the same times in both runs, as long as the shift is less than those delays. So one of the two is ordered wrongly, unless the first reply is held for that long. Messages with an ordinary time to live are not to pay that, and it would not help while a link slows down.

The same goes for a message and a queued result, which then lapses. The independent check of the promises at 954f2048 saw that in 10 of 471 stories, with clocks 200 ms apart and a delay of 300 ms.
[A result that comes first](2027-01-09-clocks-let-later-message-lapse-result.md) is now safe within the margin. The offer that parks a wait could order that wait's first message exactly, though no later one. There was no time to try it.

**Ended** by [one time for the cluster](../2027-01-10-one-time.md). Every reply is now held for as long as the proof demands, which is less than a commit while the catalog is in reach. The offsets are gone.

**Test.** `TestATokenThatAnOutageHasDelayedTakesTheMessagesOfTwoKeysInOrder` and `TestAQueuedResultComesBeforeALaterMessageAlthoughASlowLinkHidesAnOffset` in `internal/testing/sim` fail on `a46fcb10`.
