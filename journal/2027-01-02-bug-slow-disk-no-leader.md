# With one replica dead, a slow disk kept the other two from electing a leader

**How it showed.** In a review, a script killed a shard's leader and gave one follower a disk that took up to 2 s for an fsync. The shard had no leader for the minute that the script waited.
If both disks were slow, fsyncs of up to 300 ms were enough. The code from before [the fix under review](2027-01-02-bug-leader-without-durable-term.md) did the same.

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
If every write to the log takes over 5 s, a vote can outlast the 10 s, and the election may still fail until the disk recovers or the third replica returns.

**Review.** Somebody who did not write the first three rules has attacked them, and found one case that they made worse. The fourth rule mends it.
A third person broke that rule's first form, in which any peer's pre-vote counted: beside a replica that hears nobody, 6 of 9 runs had no leader for a minute. With the present form, all 36 of their runs take the same time as without the rule.

- The slow supporter died before it voted, and a majority with sound disks was back at once. If only the candidate's log could win, the shard had no leader for 10 s, where it took at most 1 s before. With the fourth rule it takes 1.6 s at most in 12 runs.
- Scripts compared the time to a new leader before and after the first three rules, in 20 runs each. They killed the leader with sound disks, during a stall of one, two or all disks, and after disks had been slow. Others delayed the request for a vote, or killed the supporter after a stall. The longest time of each script differed by at most 0.1 s, and a plain failover took 1.1 s in every run.
- The two tests of the first three rules fail on the code from before them.
- By reading: a reported sync time, however wrong, costs at most 10 s for each attempt. A replica whose term never becomes durable could not have won, and does not keep the others from campaigning. A fenced replica's messages are dropped before they can change a wait.
- On three real nodes, six aimed episodes of `millrace verify` with frozen disks, slow links, pauses and kills held with the first three rules.

A further reviewer also saw those two tests fail without the first three rules, and looked for an election that the new waits delay on sound disks. One, two or all disks were slow or stalled, recovered, and then the leader was killed, with load and without.
In some runs the voter was also restarted, or cut off for 200 ms, as the election began. In over 1,500 simulated runs a leader came within 2.4 s, and within 1.3 s without those rules. With one slow or stalled disk of three, a shard had no leader for at most 1.9 s.

Somebody who did not write the fourth rule's present form saw its two tests fail as described, and compared 72 runs with and without the rule. The third replica was dead, could not hear or could not send.
The slow voter stayed as it was, recovered, restarted with a slow or a quick disk, was cut off for 1.5 s, or had a disk whose speed kept changing. No run was slower with the rule. That reviewer wrote the test of the case that is still open.
