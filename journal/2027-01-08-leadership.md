# Quick failovers, and one measure of a leader

Date: 2027-01-08
Status: current

## The problem

A killed leader stalled its shards for 1.2 s, as long as a paused one. And three separate rules moved the lead, for
[slow disks](2027-01-01-slower-leaders.md), [slow links](2027-01-01-slow-links.md) and [slow machines](2027-01-01-slow-machines.md).
Each looked at the best or the average of some samples, so none saw a leader that [stutters](bugs/2027-01-08-stuttering-leader-stays.md),
[loses frames](bugs/2027-01-02-lossy-leader-stays.md), is deaf, or whose [old heartbeats keep arriving](bugs/2027-01-02-slow-relays-delay-election.md).

## The design

`raft/leadership` has the rules, without any I/O. They choose only when Raft campaigns or transfers the lead. Reads use ReadIndex, and job leases end with the term, so no timer bears on safety.

| Part | What it gains |
|---|---|
| `tcp` dials again as soon as a connection in use breaks, and reports a refusal. The peer is then suspect, and its followers campaign. | A kill: 1.2 s to 0.07–0.20 s in 8 rounds |
| The last relay tells a sender of such a refusal, and the sender then dials for itself. | A kill among 36 simulated nodes that relay: up to 0.40 s to 0.15–0.27 s in 60 runs. Without its memory of the latest senders, one run in ten took 0.4 s. |
| A replica that turns a rival's pre-vote down asks again at once. Its first request may have come before the rival had given up the leader. | It saves a turn of 0.2 to 0.4 s, by reasoning. |
| Patience is four ticks, and grows to ten with the node's own late ticks and the gaps in its leaders' messages. The router pings once an acknowledgement is 250 ms late. | A pause: 1.2 s to 0.44–0.70 s in 12 rounds. A thirteenth took 2.1 s, for a reason that was not found. Five ticks gave 0.66–0.72 s. |
| A replica's delay is its sync, plus the longer of its own lateness and the wait for its nearest peer. What exceeds twice the rival's is summed over time. | A node frozen for 0.6 s in 2 s: p99 of starts from 171–409 ms to 12 ms |
| The wait for a peer is the age of the latest frame that it has answered, plus a charge for lost frames. | Lossy links: 30 of 40 runs had a 504, and now none of 60 |
| Followers exchange beacons while the leader is slow, and ignore it while both doubt it. | The latest timer: a delayed leader 6.2 to 1.6 s, a growing delay 9.7 to 3.3 s, one-way cuts at 357 ms 6.4 to 4.6 s |
| The order of the followers alternates between groups, and one that leads out of turn evens the load out after 4 s. | A node of 8 shards leaves: the others lead 10 to 14 each, and not 8 and 16. |
| A leader counts the share of its backlog that comes from a slower pace, and a shard beside a busy one moves away. | A machine that became six times slower, in the simulation: it keeps the lead for 2 to 6 s, and the longest start falls from 0.6 s to 0.1 s. |

Kills and pauses are from three real nodes with 5,500 shipments a second, on a machine that was busy with other work. The old figures were at 3,500. The timers and the lossy links are simulated.

## Options

| Option | Verdict |
|---|---|
| Only lower the timeout | Tried earlier. Both stalls were 0.5 to 0.6 s, and a node's return then stalled requests for up to 1.6 s. It is now 0.06 to 0.40 s. |
| Measure the leader's real commit times | Weighed on paper. A follower has no such figure, and a fixed limit would move the lead under every overload. |
| The leader tells its followers that it has lost its quorum | Built and undone [earlier](bugs/2027-01-02-slow-relays-delay-election.md). The news is as late as the leader is. |
| One follower ignores a slow leader by itself | Weighed on paper. It cannot tell the leader's links from its own. With the other's word it can. |
| The deaf leader steps down by its own clock | Built, and removed again. Timers were 3.0 s late, against 0.9 s. |

## What failed on the way

- At first the gaps in a leader's messages also raised the limit for doubting it, and its order to take over was sent once. A lossy leader so made its followers patient, and the order got lost. Two of twelve seeds kept it for 8 and 21 s.
- Without the backlog, a node that shared its core with three busy loops kept the lead. Its round trips were 10 to 20 ms against 3 ms, but it took ten times as long for the same work, and the p99 was 160 to 320 ms.
- The backlog was first only that in the log, which flow control keeps short. The slower machine then led for 7 to 11 s. It now includes the queue, and a rival with a backlog of its own is not chosen.
- A replica with a very slow disk could grant a pre-vote just as its own succeeded, which split the vote in 9 of 200 runs. Such a grant is now dropped, and none of 300 did.
  That rule was at first too wide, in two ways that random runs found: it also dropped grants for a term already voted in, which left a shard without a leader for good, and those of a candidate that was stuck.
- The sum alone took over a minute for a steady 12 ms, which the rule for slow machines had handled in 2 s. So any excess that lasts for 3 s now counts too.

On two cores with twelve busy loops, three real nodes had no election in 110 s. Where five such loops shared one node's core, it passed its lead on once in each of three runs, after 3 to 17 s.
The old rule took 2 s, but also moved the lead off a node that kept up: the median was then 26 ms, against 20 ms in a run that left it there. These are single runs on a noisy machine.

An heir never allowed for its leader's disk, because the other follower's vote usually comes first. With that follower deaf, the heir gave up before the slow vote came, the slow
replica won again, and the two went round for a minute in one seed of 120. The heir now waits as long as the quicker of its two voters needs. None of 300 seeds fails.

## What is left

- A rebooted replica moves to a new term, which costs each of its groups one election. That voids the votes that it may have forgotten.
- That a shard moves away from a busy neighbour is shown only by a unit test.
- While no quorum of clocks agrees, [the lead goes round](bugs/2027-01-08-clockless-leaders-rotate.md).
- Only the lead moves. A busy key's shard stays as busy, and a slow machine still serves its own clients.

## A pause that counted twice

`TestABusyHostCausesNoElection` failed on one of 120 seeds after other changes had shifted its timing. We first blamed the comparison with the better of two followers at each tick, and kept to one follower
for as long as the sum was above zero. That did not help, and was dropped. The trace showed that a sync which spanned a pause of 308 ms counted as 297 ms of the disk, beside 163 ms for the pause itself.
A replica now takes its lateness off its own sync. What it reports to others still has both, which errs towards fewer elections.

The share of time for which a node is held up now ignores stops of 400 ms or more. One such pause had kept a node from taking its leads back for several more seconds. Repeated ones are left to the measure of delay.
