# Six faults at 70% of the score

2027-01-10. This decision stands. **A kill and a rolling restart meet the aim, a wipe and an added node did in two runs of three, and a pause and a drain miss it.**

## The problem

A fault should keep the p99 within 150 ms and get under 0.1% of the starts refused. [A pause and a rolling restart missed that](runs/2027-01-10-faults-with-steering.md), and three faults had never been run.

`millrace bench faults --rate 6000 --residents 20000` now runs all six. Three such clusters of one-core nodes ran at once on a machine of 32 cores with nothing else, and shared its disk. Their `--faults` were `none,pause,kill,pause`, `roll,wipe` and `add,drain`.
Without a fault the nodes were about 70% busy. Each cell has the p99 in milliseconds of each run, and in brackets the percentage of starts refused if that was 0.1 or more. No answer was wrong, and no timer was 1.5 s late.

| Fault | Before | The first three changes | All changes |
|---|---|---|---|
| None | 234, 66, 57 | 60, 114, 94 | 66, 84, 98 |
| A kill | 283 (1.2), 94, 91 | 114, 151, 422 (1.3) | 77, 122, 77 |
| A pause | 479, 467 (0.8), 502 (0.7), 285, 353 (3.8), 322 (4.2) | 105 (5.4), 175 (3.1), 102, 157, 246, 615 (6.5) | 177, 167, 210, 148, 270, 150 |
| A wipe | 668 (7.0), 166, 113 | 669 (7.5), 505 (4.9), 605 (8.6) | 111, 280, 88 |
| A rolling restart | 651 (11), 164 (0.13), 112 (0.13) | 135, 124, 164 | 126, 120, 137 |
| An added node | 1,265 (10), 633 (3.4), 1,064 (7.2) | 1,033 (8.6), 997 (6.2), 1,171 (8.4) | 132, 176, 131 |
| A drain | 247 (1.3), 285, 273 (0.4) | 281 (1.0), 277 (0.4), 435 (1.9) | 342 (0.9), 326 (2.3), 182 |

The first two columns took turns. The third ran half an hour later, with other work of that time in its build. Every drain outlasted the load, which covered about two thirds of it.

## Where the slowest 1% spend their time

The least is for a commit of 10 ms. The stalls are from the benchmark's `stalls`, and the phases from the logs of single runs on a busy machine.

| Phase | The least | Before | Now |
|---|---|---|---|
| Noticing a frozen leader | 100 ms, the longest gap between heartbeats | about 350 ms | 140 ms, and up to 400 after recent gaps |
| The election and its first commit | three commits, 30 ms | 20 to 70 ms | the same |
| Finding the new leader | one round trip | up to two ticks of 50 ms, and not before 250 ms | one round trip, by design |
| The longest request of a pause | 150 ms | 490 to 750 ms | 260 to 420 ms. In the simulation a start takes 140 to 175. |
| From a move's seal to the successors' leaders | an election and one sync, 40 ms | 190 to 820 ms | 140 to 290 ms: 30 to 140 for the last checkpoint, 10 to 40 for the links, 20 to 90 to open the store, and 20 to 70 for the rest. That was before the checkpoints were repeated. |
| The longest request of an added node | 60 ms | 1,150 to 1,840 ms | 330 to 475 ms |

All other stalls came from a full core. With one node away, another leads two of the three shards and has nothing to spare, so any further work on it queues for seconds.

## The changes

1. **A busy leader has less time to be silent** (`leadership/silence.go`). Its followers allow three times the longest recent gap plus an election's cost, and at least 140 ms.
2. **A replica tells its router of a new leader,** and pings are held in small clusters too. So no request waits for a tick.
3. **A node says on the stream that it is starting or stopping,** and serves for 200 ms after that. This ended the refusals of a rolling restart.
4. **A node that has just woken** does not refuse for the age of its queue, and does not call itself a steady follower. It had, so its new leader took it for a slow machine and refused 3 to 5% of the starts.
5. **Copies, purges and recounts share the node's spare time** (`loop.SpareTime`). After a split, the recount of statistics took 31% of the CPU time. On a busy machine at 4,500 a second, this step took an added node from 973 ms and 4.5% to 298 ms and none, in one run each.
   The price is that a full node gives them 8% of its time, so statistics are missing and a replica is being rebuilt for longer.
6. **The checkpoints before a fork retain no rows,** and repeat while much gathers. Retaining none took the same run to 227 ms, which is within the noise. The repeats were not measured alone.
7. **A node says how busy it is, and the client sends less to a full one.** Latency cannot show that, since calls through every node wait for the full one's shards. In turn with the last column, but with this off, a kill gave 228, 243 and 118 ms, a wipe
   482 (7.8), 228 and 112, a rolling restart 346, 105 and 139, and a pause 444, 89 and 119. Its effect on the score has not been measured.

**False elections.** In the simulation, a busy group had none when its load ended, its leader stopped for 90 ms, its whole host froze, or its nodes moved 70 ms apart. The earlier tests of busy hosts and distant pairs pass unchanged. A busy leader that has
left no gap lately and then stops for 140 to 400 ms is now replaced, where it was not. We did not count elections on real busy hosts.

## Wrong guesses

- We first had clients avoid a node until its replicas were ready, as a load balancer does. That made a wipe worse, as the middle column shows, because the other two then had its clients as well as its shards and its copies.
- After the runs above, the simulation showed two mistakes. A tick just after a follower had forgotten its leader put it back on the long timeout, which may explain the longer pauses. And followers passed held pings on before the new leader served. Both are mended, but the benchmark has not been run since.
- We took the cost of a move for its hand-over. That was a fifth of the stall, and the rest was the recount.

## What stands in the way

- **A pause has a second stall at 0.6 s,** in five of the six runs. The new leader waits 0.5 s for the old one's leases, and then hands out a thousand jobs at once. It could hand out at once the jobs that were made in its own term.
- **A drain has stalls of up to 1.5 s, and some refusals came from a shard that does not move.** We suppose that the node which takes a replica runs the entries since the snapshot at full speed, since an observer gets no write sets. We have no profile of it.
- **The hand-over of a move** is four to seven times its least. Only a successor that keeps its parent's open store would come near that.
- **Ten minutes away at 1,500 a second began two copies,** although neither was installed, and the node was ready after 46 s. That was one run on a machine with a load over 100. We suppose that a lead had passed meanwhile, which loses its write sets.
- Nodes of several cores, and clusters of several cells, were not run.

## One owner for admission

We moved nothing. `raft/replica` only gathers `flow.Conditions` and calls the state machine's `Classify` and `Reserve`, and the wait for leases needs Raft's terms. Moving either would add an interface and delete no rule.
