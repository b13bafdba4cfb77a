# Two replicas that are 700 ms apart fire timers late, and leave writes unknown

**How it showed.** With the third replica dead, the simulation's latest timer is 4.7 s late at 600 ms each way, 5.3 s at 700 ms, 7.1 s at 860 ms and 10.2 s at 1,300 ms. Of twenty starts, over half got 504 at 700 ms, and all at 860 ms.

**Cause.** An election takes three round trips. A write then takes one or two to wait out the uncertainty of the clocks, one to commit, and one more if it comes through the other node. The router gave each attempt 2.5 s, and then began another that took just as long.

**Fix.** An attempt also gets four round trips to the nearest replica of its shard. Of forty starts, at two a second, all are now acknowledged at 700 ms, 38 at 860 ms, 30 at 1,000 ms and 13 at 1,300 ms. The [standstill](2027-01-02-bug-slow-pair-no-time.md) over such links was mended before.

**Still open.** The timers are as late as they were, and a write that needs more than the 7 s of a request still gets 504. That also happens at 750 ms to some of twenty starts that are sent at once.
We built and ran the other change that had been weighed, in which older and sharper readings of the clocks narrow a slow one. The latest timer was then 6.3 s late at 860 ms and 8.9 s at 1,300 ms, and no sooner at 700 ms.
But when the peer's clock fell back by 400 ms, the agreed time was that much ahead of it, which would fire timers early. So the change was dropped.

**Test.** `TestTwoReplicasAnswerWritesOverAVerySlowLink` in `internal/testing/sim/late_test.go` fails without the fix. `TestTwoReplicasFireTimersInTimeOverAVerySlowLink` and `TestTwoReplicasAnswerWritesOverAnEvenSlowerLink` are expected to fail.

**Cost.** If a frame is lost and the mesh does not notice, its call is repeated four round trips later than before. On a quick network that is a few milliseconds.

**Review.** A second person sent the starts through a node without a replica that is near the leader, and they still got 504 at 700 ms. A leader's answer to a ping now says how far its nearest follower is, and
`TestTwoReplicasAnswerAnotherNodesWritesOverAVerySlowLink` fails without that. A route through a silent neighbour was never given up once an attempt could last as long as its request, which `TestASilentNeighbourIsGivenUpHoweverSlowTheLeaderWas` now rules out.
A third person healed the link and then killed either replica, in case the old distance held up the next write. That write was acknowledged within 4 s each time.
