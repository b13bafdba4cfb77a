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
| `tcp` dials again as soon as a connection in use breaks, and reports a refusal. The peer is then suspect, and its followers campaign. | A kill: 1.2 s to 0.14–0.18 s |
| A replica that turns a rival's pre-vote down asks again at once. Its first request may have come before the rival had given up the leader. | It saves a turn of 0.2 to 0.4 s, by reasoning. |
| Patience is four ticks, and grows to ten with the node's own late ticks and the gaps in its leaders' messages. The router pings once an acknowledgement is 250 ms late. | A pause: 1.2 s to 0.66–0.72 s with five ticks. With four, the simulation shows 0.37 to 0.54 s. |
| A replica's delay is its sync, plus the longer of its own lateness and the wait for its nearest peer. What exceeds twice the rival's is summed over time. | A node frozen for 0.6 s in 2 s: p99 of starts from 171–409 ms to 12 ms |
| The wait for a peer is the age of the latest frame that it has answered, plus a charge for lost frames. | Lossy links: 30 of 40 runs had a 504, and now none of 60 |
| Followers exchange beacons while the leader is slow, and ignore it while both doubt it. | The latest timer: a delayed leader 6.2 to 1.6 s, a growing delay 9.7 to 3.3 s, one-way cuts at 357 ms 6.4 to 4.6 s |
| A leader counts the share of its backlog that comes from a slower pace, and a shard beside a busy one moves away. | See below. |

Kills and pauses are from three real nodes with 3,500 shipments a second, on a busy machine. The timers and the lossy links are simulated.

## Options

| Option | Verdict |
|---|---|
| Only lower the timeout | Tried earlier. Both stalls were 0.5 to 0.6 s, and a node's return then stalled requests for up to 1.6 s. It is now 0.24 to 0.37 s. |
| Measure the leader's real commit times | Weighed on paper. A follower has no such figure, and a fixed limit would move the lead under every overload. |
| The leader tells its followers that it has lost its quorum | Built and undone [earlier](bugs/2027-01-02-slow-relays-delay-election.md). The news is as late as the leader is. |
| One follower ignores a slow leader by itself | Weighed on paper. It cannot tell the leader's links from its own. With the other's word it can. |
| The deaf leader steps down by its own clock | Built, and removed again. Timers were 3.0 s late, against 0.9 s. |

## What failed on the way

- At first the gaps in a leader's messages also raised the limit for doubting it, and its order to take over was sent once. A lossy leader so made its followers patient, and the order got lost. Two of twelve seeds kept it for 8 and 21 s.
- Without the backlog, a node that shared its core with three busy loops kept the lead. Its round trips were 10 to 20 ms against 3 ms, but it took ten times as long for the same work, and the p99 was 160 to 320 ms.
- The sum alone took over a minute for a steady 12 ms, which the rule for slow machines had handled in 2 s. So any excess that lasts for 3 s now counts too.

## What is left

- A rebooted replica moves to a new term, which costs each of its groups one election. That voids the votes that it may have forgotten.
- Only the lead moves. A busy key's shard stays as busy, and a slow machine still serves its own clients.
