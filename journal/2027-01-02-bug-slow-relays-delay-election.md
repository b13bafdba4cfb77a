# A leader's delayed heartbeats hold up its replacement, and make timers late

**How it showed.** In seed 1008401503 of `TestSeedsWithSlowRelays`, on 14 nodes, a timer fired 5.4 s late. Its shard's leader had become 1.2 s slow each way, and a second replica was 150 ms slow.

**Cause.** Relays play no part, although the name says so: Raft's messages go directly, and three nodes show the same. In a trace of that run, one follower began a pre-vote after 1.2 s of silence.
Before the answer came, the leader's delayed messages arrived, and it followed that leader again. The leader missed its quorum and stepped down at 2.4 s, but told nobody.
Its heartbeats kept arriving until 3.6 s, the followers waited their whole timeout after that, and the election ended at 5.2 s.
In other timings the followers also skipped turns to campaign, because they had judged their links against that leader's former ones, and the old leader then split the vote.

**Fix.** A leader that loses its quorum says so to its followers. They forget it and that judgement, and take their turns to campaign at once. This only chooses when Raft campaigns, and the pre-vote still applies.
With the followers 150 ms apart and the leader 1.0 or 1.2 s slow, the latest timer in 24 seeds of 32 timings each was 4.7 s late instead of 6.2 s.

**Still open.** The notice is as slow as the heartbeats. If the leader becomes 1.3 to 1.5 s slow and the followers are 100 to 200 ms apart, some timings still make timers up to 9 s late. So does a delay that grows by steps to 2.1 s or more, at 200 ms apart.
We built and measured five further changes. None closed the gap, and all were taken out again:

- A follower ignores its old leader for 0.6 s once a pre-vote has begun. That mended the sudden delays from 1.2 s on, but made timers up to 6.1 s late at 1.0 and 1.1 s.
- The leader hands over to a follower that is suspect. Timers were up to 5.8 s late in cases that had been on time.
- The leader also tells one follower to skip the pre-vote. Most cases gained 0.4 s, but one went from 5.4 to 7.3 s.
- A follower drops the judgement of its links whenever it forgets a leader. Timers were up to 6.3 s late at 1.2 s.
- A leader also gives notice when a later term deposes it. The worst case went only from 8.9 to 8.1 s.

**Test.** `TestFollowersReplaceADelayedLeaderAsSoonAsItHasSteppedDown` in `internal/testing/sim/delayed_leader_test.go` fails without the fix. `TestFollowersReplaceALeaderWhoseDelayGrowsInTime` there is expected to fail:
its latest timer was 7.1 to 8.9 s late in each of 60 seeds. The seed that first showed the bug is kept as an ordinary test, `TestAnElectionAmongManySlowAndDeadRelaysMakesNoTimerLate`.

The same 200 new seeds of `TestSeedsWithSlowRelays` held with the fix and without it.
The fix also mends the cuts in one direction at 357 ms of [slow-pair-late](2027-01-02-bug-slow-pair-late.md). That test is now an ordinary one, and a new one at 600 ms is expected to fail.

**Cost.** A leader that loses its quorum sends one more message to each follower. It is Raft's `MsgForgetLeader`, which replicas did not send each other before.

**Review.** None yet.
