# A leader's delayed heartbeats hold up its replacement, and make timers late

**How it showed.** In seed 1008401503 of `TestSeedsWithSlowRelays`, on 14 nodes, a timer fired 5.4 s late. Its shard's leader had become 1.2 s slow each way, and a second replica was 150 ms slow.

**Cause.** Relays play no part, although the name says so: Raft's messages go directly, and three nodes show the same. In a trace of that run, one follower began a pre-vote after 1.2 s of silence.
Before the answer came, the leader's delayed messages arrived, and it followed that leader again. The leader missed its quorum and stepped down at 2.4 s, but told nobody.
Its heartbeats kept arriving until 3.6 s, the followers waited their whole timeout after that, and the election ended at 5.2 s.
In other timings the followers also skipped turns to campaign, because they had judged their links against that leader's former ones, and the old leader then split the vote.

**Fix.** Followers now go by the age of the leader's answers, which delayed heartbeats do not renew, and [leave it only together](../2027-01-08-leadership.md). The latest timer is 1.6 s late for a sudden delay, and 3.3 s for one that grows.

**Before that.** Timers were up to 6.2 s late with the followers 150 ms apart and the leader 1.0 or 1.2 s slow. They were 7.9 to 9.7 s late if the delay grows by steps to 3.5 s, at 200 ms apart.

A fix was built and undone (`fc03170f`). A leader that lost its quorum told its followers, who then forgot it and campaigned at once. Most such elections ended 0.8 s sooner, the 6.2 s became 4.7 s,
and the one-way cuts of [slow-pair-late](2027-01-02-slow-pair-late.md) were on time up to 357 ms. It did not mend delays from 1.3 s on, and it made other timers late, as the review says.
Five further changes were built and measured on top of it, and none closed the gap:

- A follower ignores its old leader for 0.6 s once a pre-vote has begun. That mended the sudden delays from 1.2 s on, but made timers up to 6.1 s late at 1.0 and 1.1 s.
- The leader hands over to a follower that is suspect. Timers were up to 5.8 s late in cases that had been on time.
- The leader also tells one follower to skip the pre-vote. Most cases gained 0.4 s, but one went from 5.4 to 7.3 s.
- A follower drops the judgement of its links whenever it forgets a leader. Timers were up to 6.3 s late at 1.2 s.
- A leader also gives notice when a later term deposes it. The worst case went only from 8.9 to 8.1 s.

**Test.** In `internal/testing/sim/delayed_leader_test.go`, `TestFollowersReplaceADelayedLeaderInTime` and `TestFollowersReplaceALeaderWhoseDelayGrowsInTime` fail without the fix. Their scripts showed the bug in each of 20 and 60 seeds.
They replace the replay of the first seed, which any change of timing made another run. `TestFollowersLeaveABrieflyDeafLeaderTimeToReturn` there fails with the undone fix.

**Cost.** None.

**Review.** Someone who had not written the fix found it safe. Reads use ReadIndex and no lease, and 100 random runs held in which every replica kept sending false and stale notices.
The same 330 new seeds with slow links, slow relays or fences held with it and without it. A timer that was 4.7 s late in seed 9100057 of `TestSeedsWithSlowRelays` was not its doing:
the seed draws other faults on each build, and that timer fell due while one replica was rolled back and another was 1.2 s slow.
But scripts in which the leader stops hearing its followers got worse in three cases:

| The leader is deaf | Latest timer without the fix | With it |
|---|---|---|
| for good, and one follower's syncs take up to 500 ms | 7.5 s in 640 runs, although far more were late | 11.6 s, after split votes |
| for 1.7 s, and all syncs take up to 400 ms | 4.8 s in 480 runs | 8.3 s, and 6 runs were late |
| for 1.7 s, and all replicas are 350 ms apart | just under 5 s in 60 seeds | 5.7 s, and 19 seeds were late |

Two amendments were tried. With the first, a follower whose disk is much slower than its leader's did not hurry. That mended the first case, and the second was measured with it.
With the second, a follower ignored the notice unless its syncs were quick. The third case was measured with that. There the old leader would have been elected again undisturbed, and the notice has all three replicas campaign.
So the fix traded some late timers for others, and was undone.

Someone who had written neither checked the scripts that replace the seed's replay, and found them as strict. They hold timers to the same 5 s, and show 5.8 to 9.0 s, while the seed no longer shows the bug. They run on three nodes, so only `TestSeedsWithSlowRelays` still has slow relays.
