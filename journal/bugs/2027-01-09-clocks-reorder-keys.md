# Differing clocks reorder the buffered messages of two keys

**Found by.** `TestEachInputReachesJustTheWaitsThatItsTimeAllows`, which excuses this case.

**How it showed.** A suspended instance was owed two messages with different correlation keys, and took the later one first. The clocks of their shards differed by more than the time between them.

**Cause.** A family compares the times at which the two shards stored them.

**Still open.** No fix has been tried. Converting both to its own clock would help with large offsets. But the error of that is a round trip, so it would reorder messages that good clocks order rightly.

**Test.** `TestBufferedMessagesOfTwoKeysKeepTheirOrderDespiteTheClocks` in `internal/shard/overtaken_test.go` is expected to fail.
