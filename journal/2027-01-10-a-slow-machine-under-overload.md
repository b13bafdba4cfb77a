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

## One owner for admission

This is a plan, and has not been built. A start can be refused for load in `gateway/door.go`, `frontend/admission.go`, `Frontend.shed`, `replica/flow.go`, `shardhost/start_gate.go` and `step_ledger.go`.

1. `flow` owns the decision. The others only report facts, as the followers now do: the disk's shortage and backlog, the timers that are due at each time, and the node's requests in flight.
2. A start has one price, which is a list of amounts by resource and time: the leader's work now, its work when each timer is due, the bytes that followers must write, and the calls to other shards.
   The account of a process and its rehearsals know most of that already.
3. One ledger for each shard books those amounts against what each resource can do in that second. A start is accepted if all its bookings fit, and the level divides what is left. That replaces `foreseenSteps`, the start gate, the step ledger and this limit.
   Booking the followers' bytes in advance would also end the overshoot.
4. Each resource's speed is measured on the work that it is booked for. Today the speed is taken while cheap starts run, and is then applied to their costly steps.
5. The front of a node keeps only a bound on its own memory, and the `Shedder` as a cache of the owner's answers.
