# Two replicas that are far apart fire timers late, and leave writes unknown

**How it showed.** With the third replica dead, the simulation's latest timer is 4.7 s late at 600 ms each way, 5.3 s at 700 ms, 7.1 s at 860 ms and 10.2 s at 1,300 ms. Of twenty starts, over half got 504 at 700 ms, and all at 860 ms.

**Cause.** An election takes three round trips. A write then takes one or two to wait out the uncertainty of the clocks, one to commit, and one more if it comes through the other node. The router gave each attempt 2.5 s, and then began another that took just as long.

**Fix.** An attempt also gets four round trips to the nearest replica of its shard. Of forty starts, at two a second, all are now acknowledged at 700 ms, 38 at 860 ms, 30 at 1,000 ms and 13 at 1,300 ms. The [standstill](2027-01-02-slow-pair-no-time.md) over such links was mended before.

From 400 ms on, a cut in one direction also stopped the shard until it healed. A node that can send but not receive keeps echoing the last frame that it heard, and `mesh` took each such echo for a fresh round trip.
So its peer reported that it was near another replica, and the distant leader [gave up the lead](../2027-01-01-slow-links.md) to that peer. The peer did not win, the distant replica was elected again, and that repeated every 3 to 4 s.
Now an echo that has been seen before counts only for a second after the frame that it echoes arrived. At 1, 100, 200, 250 and 357 ms, the latest timer through such cuts is the same as before.

**Still open.** The timers are as late as they were, and a write that needs more than the 7 s of a request still gets 504. That also happens at 750 ms to some of twenty starts that are sent at once.
We built and ran the other change that had been weighed, in which older and sharper readings of the clocks narrow a slow one. The latest timer was then 6.3 s late at 860 ms and 8.9 s at 1,300 ms, and no sooner at 700 ms.
But when the peer's clock fell back by 400 ms, the agreed time was that much ahead of it, which would fire timers early. So the change was dropped.

The limit is also much lower than the 700 ms that we first gave, which came from one way of losing the third replica. On real nodes, a leader lost one direction to each follower, and timers were 5.5 s late with the followers 357 ms apart.
Such a leader goes on sending heartbeats until it misses its quorum, which takes up to 2 s, and the election follows only then. We measured the latest timer in the simulation, with one node's links slow or all of them, and the fault at different moments:

| each way | the leader dies | it loses one direction to each follower |
|---|---|---|
| 100 ms | 1.8 s | 3.7 s |
| 200 ms | 2.8 s | 4.6 s |
| 225 ms | 2.6 s | 4.8 s |
| 250 ms | 2.8 s | 5.7 s |
| 357 ms | 3.8 s | 6.4 s |
| 400 ms | 4.2 s | 6.8 s |
| 500 ms | 4.6 s | 7.8 s |
| 550 ms | 5.4 s | 8.1 s |

Each figure on the left is the worst of 6 runs. Each on the right is the worst of at least 16, and of 144 at 200 and 225 ms. At 900 ms it is 11.5 s. So the advice is now 200 ms, which assumes quick disks and spare CPU time.
Starts that were sent just after a leader's death were all acknowledged at 400 ms, within 5.8 s, and some got 504 at 500 ms. On real nodes, one got 504 at 400 ms.

The right column has since been mended, because followers [no longer wait for a deaf leader to step down](../2027-01-08-leadership.md). It is now 2.9 s at 200 ms, 4.6 s at 357 ms and 5.4 s at 450 ms.

**Test.** `TestTwoReplicasAnswerWritesOverAVerySlowLink` in `internal/testing/sim/late_test.go` fails without the fix. `TestTwoReplicasFireTimersInTimeOverAVerySlowLink` and `TestTwoReplicasAnswerWritesOverAnEvenSlowerLink` are expected to fail.
So is the test of writes in `internal/testing/sim/far_election_test.go`. Two others there check the timers through one-way cuts, and `TestADistantPairKeepsALeaderThroughOneWayCuts` fails if old echoes count.

**Cost.** If a frame is lost and the mesh does not notice, its call is repeated four round trips later than before. On a quick network that is a few milliseconds.

**Review.** An independent review sent the starts through a node without a replica that is near the leader, and they still got 504 at 700 ms. A leader's answer to a ping now says how far its nearest follower is, and
`TestTwoReplicasAnswerAnotherNodesWritesOverAVerySlowLink` fails without that. A route through a silent neighbour was never given up once an attempt could last as long as its request, which `TestASilentNeighbourIsGivenUpHoweverSlowTheLeaderWas` now rules out.
Another independent review healed the link and then killed either replica, in case the old distance held up the next write. That write was acknowledged within 4 s each time.
Another independent review checked the last change to `internal/testing/verify/check/liveness.go`: it rewords the comment on `slowPairLag`, whose 600 ms and whose use are unchanged, so the checker is as strict as it was.
Another independent review ran the cuts in one direction with the rule about old echoes and without it. The latest timer was the same at 1, 50, 300 and 1,200 ms each way, and at 700 ms it was 9.7 s late instead of 27.5 s.
The tests of failover and of slow links pass with the rule, and its own test fails without it. They found no fault.
Another independent review found `TestADistantPairKeepsALeaderThroughOneWayCuts` stricter than before: it has the same faults and the same limit, and must now pass.

**Narrowed again, 2027-01-09.** Traces showed two needless waits.

| Cause | Change | Before | After | Test |
|---|---|---|---|---|
| In half of the runs the vote was split, because the rule for ties went by a round trip that had not been timed yet. | It also counts the wait for an answer so far. A candidate whose supporter votes for another tries again at once. | At 860 ms, the latest timer of 20 runs was 9.0 s late, and at 1,300 ms 14.4 s. | 7.5 s and 10.6 s | `TestTwoReplicasWhoseLinkHasJustSlowedDownNeedOneElection` |
| A command waited out the clocks for the batch before its own, and then again. | Waits of over 100 ms overlap. | Of 120 starts, 113 were acknowledged at 860 ms, 87 at 1,000 ms and 53 at 1,300 ms. | 120, 104 and 75 | `TestLongWaitsForTheClocksOverlap` |

Trying again at once was then taken back, because it made 6 of the 128 runs of `TestFollowersLeaveABrieflyDeafLeaderTimeToReturn` late. The first row's test passes without it, but its figures were not measured again.

The three expected failures remain. A new leader needs five round trips for its first timer: the pre-vote, the vote, its first entry, the wait for the clocks and the commit.
No design fires in time beyond 2.5 s each way, since a commit takes a round trip. Below that there is no proof.

**An attempt that failed.** "Try skipping the pre-vote beside a silent leader" (`c7603753`) let the first follower in line ask for votes at once. Over eight seeds, the latest timer went from 6.7–7.2 s to 8.0–8.9 s at 860 ms, and from 3.6–4.4 s to 4.8–9.3 s at 600 ms.
We did not trace why. `TestFollowersLeaveABrieflyDeafLeaderTimeToReturn` failed too, so it was undone. At 860 ms, 5 s leave room for fewer than three round trips, so three of the five would have to go.
