# A sudden delay hides that a shard's clock is behind

**How it showed.** In the simulation, two shards' clocks came to differ by 200 ms just as their link slowed to 300 ms. A message without a time to live, sent at once on sight of its wait, expired.

**Cause.** The shard of the key or the signal's name has no margin for that offset yet. That lasts until the delay has been measured, which takes about two round trips and half a second.
It also holds for an offset above 750 ms on a link that is slower still, and at the first contact of two shards whose nodes exchange nothing else, as in a large cluster.
The same conditions can let a wait take what was acknowledged just before its cause.

**Still open.** [No design can rule it out](../2027-01-09-waiting-out-the-doubt.md#what-is-left) without asking every shard.

**Test.** `TestASuddenDelayDoesNotHideThatAMailboxsClockIsBehind` in `internal/testing/sim/clock_offsets_test.go` is expected to fail.
