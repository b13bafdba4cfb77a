# A slow machine under overload

## The problem

A run on 400 machines collapsed under overload. Timers were 82 s late, and requests still waited 40 s after the load had ended. The cell of
a machine at a third of the usual speed fell apart, and that node fetched its snapshots again and again. Prototypes were taking turns in that
run, so the first question was whether the plain build does it.

A commit needs the quicker follower's disk, and no follower's apply loop. Admission looked only at the leader. Nothing therefore bounded
how far a slow follower fell behind.

## What reproduces on the plain build, and what does not

**Local processes.** Two nodes shared one core. The third had another, but was stopped for 25 ms of every 30. They were offered 12,000 shipments a second.

- The slow node gave up its lead within seconds, and then lost nearly a second in each second. It was 30 s behind after 40 s of load, and still 27 to 45 s behind in the next 25 s.
- It falls out of the write sets, of which it keeps 8 MB, and must then run the commands, which costs more. So being behind makes it slower.
- With a healthy node killed after 22 s, the other took all the leads. Timers were at most 2.7 s late.

**The simulation** could not show it, because following cost nothing there. A plan can now charge for the bytes of write sets and of frames. Those
prices are chosen, not measured. With them, the slow node is 26 s behind after a minute at three times the capacity, and 19 s behind 10 s after the load, also beside
a dead or a cut-off node. Timers stay within 2 s. They were late only in harsher runs, at about six times the capacity from a cold start: by 15 s
where the slow machine kept its lead, and by 7 s after a kill. With frames three times as dear, the cell had no leader after the kill.

**Not reproduced:** repeated snapshots, timers a minute late, and requests that wait after the load. No run was long enough to fill the log that is kept for a
slow replica, which is the likely way from a growing lag to snapshots. Twelve simulated nodes that relayed behaved like three.

## The changes

1. **A limit from the followers** (`flow/followers.go`). Each Raft message says how far its sender has applied the log. Once a follower has lost 2 s, all starts together
   get its speed, times 1 s over its loss. That caps the existing level, so it is no new place of refusal, the heaviest processes go first, and a start is charged for its later steps too.
   A follower is excused the lag with which it returns. One that stalls, has a crawling disk or does under a tenth of its leader's work is ignored.
2. **A slow machine that is behind as a follower gives up its leads.** Its own shard's window is always short, so the old rule saw no backlog.

These are three simulated nodes, at three times their capacity of 33 a second for each node, with one seed. The second figure has a node killed halfway.

| | Accepted a second for each node | Worst lag in the second half, s | Lag 10 s after the load, s |
|---|---|---|---|
| Before | 35.2, 33.5 | 26, 27 | 20, 19 |
| The limit alone | 25.6, 22.0 | 2.5, 2.5 | 0, 0 |
| Giving up leads alone | 36.3, 37.4 | 27, 25 | 26, 20 |
| **Both** | **31.8, 27.1** | **2.0, 8.5** | **0, 0** |

The capacity is what the cell carried while the limit kept the slow node busy and level, so it is no independent figure.

On local processes, the slow node was at most 6.5 s behind and level after 16 s, in both runs without a kill. It stayed within about a second from then on, and was level when the load ended.
With three healthy nodes the limit never came into force: 3,936 and 4,837 shipments a second without the changes, and 3,897 and 4,784 with them, in turns of 12 s.
The host's speed varied threefold within that hour, so the cost to a slow cell was not measured soundly. It accepted about 2,500 a second, where the unchanged build accepted 8,200 on the quiet host.

**The trade-off** is real. A cell now runs at the speed of its slowest machine under overload, where it used to run on two machines with no spare. Weighted cells would give that back.

## What is still wrong

- **One local run did not hold.** The slow node there also received half of all requests, and never got back to the write sets. It was 15 s behind when a healthy node was killed, and 25 s behind long after the load.
  That run accepted 1,770 a second, against 3,060 for the unchanged build, so it paid for the limit and gained nothing. We suppose that refusing 5,000 starts a second took its time. A node that is behind should
  turn clients away more cheaply, or they should steer around it.
- The first seconds overshoot, by 8 to 13 s of lag in the simulation, since the limit begins at 2 s and the timers of the accepted starts are yet to come. An earlier threshold would refuse starts while healthy followers give way in a burst.
- A new leader excuses the lag that a follower has at the election, and takes it back only by a quarter of a second in each second.
- Beside a cut-off node, at six times the capacity and with frames ten times as dear, the last healthy node's timers were 16 s late.
- Bypasses, second copies and snapshots are unchanged. We could not show that they cause anything, since a simulated packet costs nothing beyond its bytes. The 400 machines began 7.5 bypasses a second each, which is about their bound.

## What failed

- **Calling a follower crawling by its work**, under 5% of the leader's speed. A follower pays for bytes and not for work, so it seemed to crawl whenever it was applying cheap starts, and the limit never held. Its progress in the leader's time needs no model of costs.
- **Leaning the leader's speed towards its usual one** instead of the nominal. It changed nothing, because small entries make the usual speed nominal too.
- **Judging foreseen steps by a speed with a long memory** (the commit "Try judging foreseen steps by a speed with a long memory"). A slow leader's timers were then 3.5 s late instead of 15 s in its later bursts, but still 9 s in the first.
  With the two changes above it gained nothing: 31.0 a second and a lag of 4.5 s, against 31.8 and 2.0.
- **Not excusing a follower at an election.** Beside a dead node, goodput fell from 26.4 to 25.1, and the worst lag rose from 12 to 14 s.

## The collapse, on the plain build

It does reproduce, with more load. Two nodes shared a core, the third was stopped for 25 ms of every 30, and it received half of 16,000 shipments a second, without steering.
It held up to 40,000 calls whatever its speed, with Raft's messages behind them. Its leaders then took it for hung or crawling, and refused nothing for its sake. These are single runs, of 40 s in the first two rows and 30 s after that.

| Build | Started a second | p99, s | Unknown outcomes | Latest timer, s | Requests fail after the load |
|---|---|---|---|---|---|
| Before | 8,900 | 8.8 | 15,216 | 8.7 | for over 20 s |
| With [kept write sets](2027-01-10-kept-write-sets.md) alone | 8,300 | 10.0 | 38,646 | 12.5 | for over 20 s |
| And refusals in the frontend while its loop is late | 6,300 | 9.6 | 198 | 4.8 | for over 12 s |
| **And those refusals before any check** (`flow.Intake`) | 5,300 | 3.0 | 0 | 3.5 | no |

In the third row, reading and refusing still took 53% of the slow node's time. The last row also has a follower that stays on write sets, and gets longer turns once it is behind.
The accepted rate is lower, because the half of the starts that goes to the slow node is mostly refused there. A client that steers avoids that.

A busy machine's stalls must not get a small burst refused. We first demanded six late probes in a row ("Turn no client away for a brief run of stalls"). But each took seconds on the slow node, and timers were 7.6 s late.
It now has to hold over 1,000 calls. With that rule and the limit as mended below, one run started 2,800 a second, with 377 unknown outcomes and timers within 3.5 s. The node was up to 21 s behind, and level 14 s after the load.
Another cluster shared its core in both of those runs.

With the Go client's steering and 24,000 offered, the slow node stayed within 1.9 s, and 3,100 and 4,200 a second were completed. Before these changes it fell 10 s behind, and 1,700 were.
On three equal nodes at about three times their capacity, the intake changed nothing that we could measure: 3,800, 3,500, 11,400 and 12,900 starts a second with it, and 3,700, 3,300, 10,700 and 14,700 without.

**Two holes in the limit.** `go test ./internal/testing/sim -run TestACellWithASlowMachineSurvivesOverload` failed for some timings, with the slow node 20 s behind after the load. That was the system's fault.

- A new leader has no marks for earlier terms, so it took a follower that was still applying those for stalled, and excused all its lag. Followers now say whether they have been away.
- One step of over 1.5 s excused the lag so far, which delayed the limit by 7 s in one trace.

The limit also goes by the time that the backlog will take, once that is less than the lag. Without that, one run's goodput was 25.7 where the test demands 26.4.
The first seconds still overshoot. The backlog's time shows that about 1.5 s sooner, but a healthy follower that gives way in a burst looks the same, so we did not use it to begin the limit.

## The slow machine inherited the leads

`go test ./internal/testing/sim -run TestACellWithASlowMachineSurvivesOverload` failed again, with a goodput of 25.6 beside a cut-off node. That was the system's fault too.
The slow node won all three elections after the fault, and kept those leads for 22 to 25 s. Leading costs it about three times as much as following, and the other shard refused starts for its sake meanwhile.
The rules that move a lead go by backlogs, and admission kept those short.

1. **A slow machine passes on a lead that it inherits,** if it has given up another within two minutes, and takes over twice as long for the same work as the other replica. We did not make it campaign later,
   since that would lengthen a failover whenever it has the longer log.
2. **A new leader begins with the limits of its node's other leaders.** It used to accept all starts for 2 to 3 s, and left the slow node about 7 s behind. Such a burst also costs more. In one trace its write sets had 2.3 bytes for each
   byte of the log, where steady load has 1.3. We suppose that the rows of late instances are sent whole again.

This is the goodput, where 26.4 is needed, with `-first-seed` from 1 to 8, or to 24 where a fault strikes one of three nodes after the changes.

| | Before | With the first change | With both |
|---|---|---|---|
| Alone | 29.8 to 32.7 | the same | 29.8 to 33.1 |
| Beside a dead node | 25.8 to 29.3, mean 28.2, and one failed | 27.5 to 30.7, mean 28.9 | 27.5 to 32.6, mean 30.5 |
| Beside a cut-off node | 25.6 to 30.5, mean 28.0, and three failed | 26.8 to 31.8, mean 29.0 | 27.4 to 32.3, mean 30.1 |
| In a cluster of relays | 32.5 to 33.8 | 32.9 to 33.5 | 33.2 to 34.4 |

The slow node is busy for 98% of the load's time or more, nearly all of it with write sets. What still varies is their size for each parcel, and the first burst is unchanged. No slow machine was tried on real nodes with these changes.

**What failed.** The limit swings with a period of about 7 s, and we guessed that the slow node idled in its troughs. With the square root of its correction, the goodput was 27.0 to 30.3 in twelve runs, and the lag reached 13 s.
With that only for cuts, it was 26.8 to 31.3. Sharing the limits within one lane alone gained little, since the shards mostly had lanes of their own.

## What a start costs later

In the model of `internal/flow`, each start was followed by one to three requests, 40 s apart, and 1,200 starts a second were offered. The cost of a start was the work of the last 10 s over their starts.

| Later requests | What fits | Accepted with 10 s of memory, and requests refused | With the average over ten minutes as a floor |
|---|---|---|---|
| 1 | 667 | 8 to 1,200, and 22,335 | 526 to 540, and none |
| 2 | 400 | 10 to 1,200, and 26,579 | 280 to 320, and none |
| 3 | 286 | 3 to 1,200, and 25,432 | 148 to 230, and none |

The long average alone settled a little sooner, but would be slow to see a process become costly. It counts only from a process's first refusal, so that an old storm is not charged to a later burst.
The first generation is still accepted blind, and so are waits of well over ten minutes. This has not been run on real nodes.

## One owner for admission

Package `flow` now has the rules for the node (`Intake`, `Shedder`), the disks and the clock (`Conditions`), and the shard's and its followers' time (`Scheduler`). A replica only reports facts.
The start gate and the step ledger each previewed a start, at different moments and under their own locks. They are one gate now, which the scheduler's caller asks once, as a start is about to be logged.

The plan went further, to one ledger of bookings by resource and time that would replace the gate, `foreseenSteps` and the followers' limit. That is not built. The gate needs models and rows, so it stays in
`shardhost`. The door for unary calls stays in `gateway`, because it guards the clients' connections, and the frontend keeps the bounds on its memory.
