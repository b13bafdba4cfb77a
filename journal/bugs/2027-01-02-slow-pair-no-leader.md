# Two sound replicas that were 300 ms apart never elected a leader

**How it showed.** One node of three died, and the link between the others was slow. Shards that needed an election had no leader for as long as that lasted.

**Cause.** A candidate campaigned again before the vote could arrive. Two candidates broke their tie only within one tick, and a new leader stepped down if its first answer took over 800 ms.

**Fix.** All three allow for the round trip that the mesh has measured to the peer concerned. On a quick network that is no whole tick, so nothing changes there.

**Test.** `TestTwoReplicasElectALeaderOverASlowLink` in `internal/testing/sim/slow_pair_test.go` tries 150 to 600 ms each way, and fails without the fix. Leaders serve after 2.1 to 4.8 s. In the reproduction, with 400 ms each way, the latest timer is now 2.7 s late.

**Cost.** A preferred replica no longer takes the lead back over a link of 500 ms or more there and back, where a transfer can fail. An election still takes three round trips, so over the slowest links timers can miss their 5 s. Links of 750 ms and more needed [another fix](2027-01-02-slow-pair-no-time.md).

**Review.** An independent review reran the reproduction, ran the test with 30 timings, and saw it fail without the allowance for a round trip. Up to 600 ms each way, nothing broke.
