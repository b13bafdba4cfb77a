# With one replica dead, a slow disk kept the other two from electing a leader

**How it showed.** In a review, a script killed a shard's leader and gave one follower a disk that took up to 2 s for an fsync. The shard had no leader for the minute that the script waited.
If both disks were slow, fsyncs of up to 300 ms were enough. The code from before [the fix under review](2027-01-02-leader-without-durable-term.md) did the same.

**Cause.** A vote counts only once it is durable, but a replica began a new election after at most 1.1 s. So each vote came too late.
A slow replica also answers pre-votes at the end of a sync, just when its own counts, so the two often became candidates together.

**Fix.** There are four rules in `internal/raft/replica/election.go`. They only change when a replica campaigns or withholds a pre-vote, so they cannot break Raft's safety.

- A replica does not campaign while its term is not durable.
- A candidate waits for three of the sync times that its supporter has reported, but for at most 10 s.
- The rule that breaks a tie between two replicas that campaign at once allows for the same time.
- A pre-vote from that supporter shortens the candidate's wait, if it now reports a quicker disk. So does one from the third replica, once the supporter is silent.

**Test.** `TestTwoReplicasElectALeaderAlthoughOneHasAVerySlowDisk` in `internal/testing/sim/slow_leader_test.go` fails without either of the first two rules, and `TestASlowDiskDoesNotSplitTheVote` without the third.
`TestACandidateDoesNotWaitForASlowVoteOnceAQuickPeerIsBack` fails without the fourth, and `TestAPeerThatHearsNobodyDoesNotEndTheWaitForASlowVote` if any peer's pre-vote counts.
`TestTimersAreOnTimeWhenASlowVoterDiesAndTheThirdReplicaIsBack` has timers 10 s late if only the supporter's counts.

**Cost.** If a supporter's disk was slow and its vote is then lost, the candidate tries again up to 10 s later than before, unless the fourth rule ends the wait.
A replica that is still catching up after the loss of its disk does not campaign, and so does not end that wait.
An election on such a disk, which P5 does not count as live, is still slow. In 84 runs each, the sound replica served after 3 to 6 s with fsyncs of up to 300 ms, after 7 to 30 s with up to 1 s, and after 16 to 60 s with up to 2 s.
A slow supporter that pauses passes for silent. Beside a third replica that hears nobody, with a pause of 0.9 s every 2.4 s, an election took up to 42 s, where it took up to 18 s while only the supporter's pre-vote counted.
If every write to the log takes over 5 s, a vote can outlast the 10 s, and the election may still fail until the disk recovers or the third replica returns.

**Review.** Each rule was attacked by somebody who did not write it, and its tests were seen to fail without it.

- **The first three rules.** A plain failover still took 1.1 s. In over 1,500 simulated runs with disks that had been slow or stalled and had recovered, a leader came within 2.4 s, and within 1.3 s without the rules. Six aimed episodes of `millrace verify` on three real nodes held.
  One case had become worse: if the slow supporter restarted before it voted, the shard had no leader for 10 s. That led to the fourth rule, with which it took at most 1.6 s.
- **Two earlier forms of the fourth rule were broken.** While any peer's pre-vote counted, 6 of 9 runs beside a replica that hears nobody had no leader for a minute. While only the supporter's counted, timers were 10 s late if it stayed dead and the third replica came back.
- **Its present form** was compared with the one before in 66 runs beside a replica that hears nobody. With a supporter that was only slow, far away or behind a lossy link, or that paused but had a sound disk, each run took the same time. With a flapping link, some were quicker and some slower.
  A slow supporter that kept pausing gave the delay under "Cost", and a leader came in each of those runs. The rule stays, because that delay needs three faults and no live majority, while the late timers broke P5.
