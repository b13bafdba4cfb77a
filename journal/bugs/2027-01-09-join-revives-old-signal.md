# A wait behind a join takes a signal from before the other branch ended

**Found by.** The independent check of delivery at `41c8fb7b`.

**How it showed.** A suspended child was resumed. The waits behind its parent's join took a signal and an expired message from before the join's other token had come.

**Cause.** All the waits of a run counted from the time of its input.

**Fix.** [A token's time never goes back](../2027-01-09-origins-of-tokens.md).

**Test.** `TestAWaitCountsFromTheLastThingThatItsTokenHasWaitedFor` in `internal/shard/token_contexts_test.go`.

**Cost.** See that entry.
