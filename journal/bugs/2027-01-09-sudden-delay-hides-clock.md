# A sudden delay hides that a shard's clock is behind

**How it showed.** In the simulation, two shards' clocks came to differ by 200 ms just as their link slowed to 300 ms. A message without a time to live, sent at once on sight of its wait, expired.
On six real nodes under the same fault, the case of [slow-link-misplaces-signals](2027-01-09-slow-link-misplaces-signals.md) lost about one signal in 1,700.

**Cause.** The shard of the key or the signal's name had no margin for that offset until the delay had been measured, which takes about two round trips and half a second.
The records of `954f2048` confirm it. With six times the load, three runs lost 18 signals that were sent during the fault. All were sent in its first 0.9 s, and acknowledged within 50 ms, so without a margin.
Three more cases were from before the fault, and are [another bug](2027-01-09-clock-step-misplaces-old-wait.md).

**Fix, in part.** Our first proof overlooked that a shard can notice a step of its own clocks (`transport/mesh/doubt.go`).

- For 4 s after a step of up to 750 ms, a shard's time is taken to be anywhere between the old and the new. Each write waits until its stamp is right by both.
- That alone would only move the dangerous moment by 4 s. So an offset that a node sees between two pairs of its peers' clocks also counts as doubt, like a slow link.

Three runs with five times the load and a fault of 12 s then misplaced none of 16,000 signals, and the first case none of 1,592.

**Cost.** After such a step, writes and timers wait for as long as the step, for 4 s. While two clocks are over 7 ms ahead of two others, signals and messages that expire at once wait for three times that, up to 1.5 s. One wrong clock costs nothing.

**What that left open.** An offset above 750 ms on a link that is slower still, and an offset between nodes that have exchanged nothing lately, as in a large cluster.
[No design can rule those out](../2027-01-09-waiting-out-the-doubt.md#what-is-left) without asking every shard.

**Ended** by [one time for the cluster](../2027-01-10-one-time.md). No wall clock of a shard moves that, so there is no offset to hide. The doubt and the margin are gone, and with them both costs above.

**Test.** `TestAVerySlowLinkDoesNotHideThatAMailboxsClockIsFarBehind` in `internal/testing/sim/clock_offsets_test.go` fails on `a46fcb10`.
