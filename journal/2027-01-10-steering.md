# Steering in the Go client, and jobs that stay on their node

Date: 2027-01-10
Status: current

## Problem

The Go client gave each node an equal share, and waited 10 s for one that was silent. So a paused node held a share of all callers for as long as it was
paused, although its shards had new leaders within a second. And on 48 machines most jobs were fetched from another node, though every node had a worker.

## Steering

`exchange.Pool` has the rule, and both the client and the benchmark use it. A line's share falls exponentially with its mean latency of the last second beyond the median line's.
A prototype of that rule took the usual p99 on 400 machines from 322 to 206 ms. We changed three things, by argument:

- A refusal for load counts as a slow call. Otherwise the node that refuses is the fastest, and with two addresses it would get nearly everything.
- Differences under 2 ms, and those that rest on few calls, count for little. An idle client would otherwise shun nodes for noise.
- Turns are kept, and a shunned line passes its turn on. Equal nodes then get exactly equal shares, as before.

## Silence

| Option | Why not |
|---|---|
| A shorter timeout | A call is as often slow because of its shard. Repeating it then adds load exactly when there is too much. |
| Hedging each call at the p90 | The same, and a tenth more traffic at all times. |
| Breaking off when a line has sent nothing for 0.1 s | A stall of the client's own process would put every call in doubt. |
| Probing the quiet node and one other, and breaking off if only the other answers | Chosen. |

A call is broken off at most once for each node but one, so that a large request on a slow link cannot be repeated for ever. Polls stay, since one that is given up can leave jobs leased to nobody. For a while so did a message with a short time to live, which [a late attempt could renew](bugs/2027-01-10-late-attempt-renews-message.md).

Six nodes shared a busy machine with the generator: `bench shipments --nodes 6 --rate 1500 --duration 25s --residents 0 --unpinned`, in turn with and without `--no-steering`. No run had a wrong answer.

| One node is | Worst p99 at random, ms | With the pool, ms |
|---|---|---|
| stopped for 5 s | 3,553, 3,873, 3,607; 25, 11 and 35 starts refused | 96, 67, 92; none refused |
| stopped for 40 ms of every 60, for 15 s | 76, 117, 105 | 57, 79, 81 |

## Jobs

A hint left whenever no poll waited at that instant. That feeds itself: a poll that fetches from afar is away for longer, so its own node's jobs leave too.

The prototype kept hints for any type that had been polled within 100 ms. That would delay every job of a worker whose polls go through a load balancer, which does not come back to the
same node. So a node keeps them only after three polls in a tick, and not for 2 s after it has kept some in vain.

| In the simulation | Before | Now |
|---|---|---|
| Hints for each job, on 12 nodes with a worker each and 2,000 jobs a second | 4.7 | 0 |
| Mean and worst wait of a job, on three nodes with one worker that polls each in turn, ms | 1.4 and 3.4 | 3.8 and 101 |

**The price** is in the second row. Also, a worker that polls often and cannot keep up now holds a shard's jobs back from idle workers elsewhere for up to 0.3 s, where it was 0.15.
