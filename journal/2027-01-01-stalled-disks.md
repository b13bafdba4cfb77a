# Keeping deadlines while the disk stalls

Date: 2027-01-01
Status: current

## The problem

[An hour of `verify`](runs/results/verify-hour-second.txt) at `f77f5f5` lost nothing, but broke its bounds on time twice. Once many shards confirmed nothing for 9 s and resumed
at the same instant, just after a node had been wiped in the middle of a move. Once a partitioned node answered after 8.4 s, although a node promises an answer within 7 s.
All eight nodes shared one disk with other programs. Their logs had not been saved, so the cause had to be found by experiment.

## Two hypotheses

**Wiping the giver of a shard stalls other shards.** We dealt only that fault, 74 times in 15 minutes, to eight nodes whose data was in memory. Every promise held.
The checker excuses a wiped replica for a minute, so we also looked at all 249,746 writes without any excuse. Two took over 4 s, both deployments, and the slower took 4.2 s. This is not the cause.

**The disk stalled.** We put five nodes on a file system of their own, and froze it with `fsfreeze` twice for 12 s, beside pauses and partitions.
That broke the same four rules as the hour, and three more. 311 writes were answered after more than 8 s, and those that the report lists at the moment of the thaw.
Six of about 40 goroutine dumps showed a control loop waiting to write a line to the node's log: "stepped down to follower since quorum is not active".
That is what a partitioned leader writes. When the disk was frozen without another fault, no dump showed a waiting control loop.

The symptoms match, but nothing measured the disk during that hour. So the stall is the likely cause, and not a proven one.

## What waited for the disk

`fsfreeze` lets reads through, and a stalled disk need not. So the simulation now fails any run in which a member's control loop uses the data folder at all. On the old code, a few dozen seeds found these:

| The control loop waited for | Uses | Now |
|---|---|---|
| its log on standard error | not simulated | Lines wait in memory, up to 1 MiB. Beyond that they are dropped and counted (`platform/spool`). |
| deployed files, to pass them on by gossip | 10,630 | A loop of the catalog's cache reads them. |
| a model, to have a shard log it | 2,387 | The same loop reads it. |
| old log entries, to apply them | 6,318 | The log returns only what is in memory, and stages a read for the sync loop (`raft/wal/read.go`). |
| old log entries, for a follower or an observer | 2,382 | The same. |
| old log entries, to carry them forward | 28 | The same. |
| old log entries, which Raft scans for changes of membership before it campaigns | 1,434 | A group has no such changes, so Raft is shown the entries without their data. |

A lone founder also wrote the id of its run there, which is now done in the background.

The Raft library asks its storage for at least one entry. Given none, it sends and applies none and asks again, everywhere but in that scan. We rely on this, and the simulation would show a version that does not.

We considered a timer in the gateway that answers 504 after 7 s, whatever the control loop does. It would cost every request a timer. It would also leave the node unable to
forward, vote or answer heartbeats, so we did not build it. The spool has a price: a node that is killed loses the lines that were waiting, which is normally none.

## A stall was paid for three times over

The new episode `frozen-disks` then failed for another reason. Reads get a quarter of an apply loop, and a read is charged the time that it took. One that had waited 11 s for the disk
therefore stopped all reads of its shard for another 33 s. A pause of the process in the middle of a read was charged in the same way. A slice is now charged at most 250 ms for its time on the clock.

A leader's estimate of its own speed also takes in a stall. It forgets a fifth of that every 100 ms, and we saw no violation from it, so it is unchanged.

## What `verify` got wrong

P5 says that a replica with a crawling disk is not live, but `verify` knew only of the faults that it injected. It now [measures the stalls](../internal/tools/verify/README.md#stalls-of-the-machine) of the disk
and of its own process. We did not infer them from the nodes' silence, because that would excuse the very defects that the rules look for. A stall of the disk does not excuse a late answer.

| Run | Before | After |
|---|---|---|
| Two freezes of 12 s by `fsfreeze`, with pauses and partitions, seed 5 | 311 late answers, and six other rules broken | All held. The probe measured two stalls, of 24.1 s in all. |
| The episodes `frozen-disk` and `frozen-disks`, seed 3 | 110 late answers with an unspooled log. With the spool, 18 refusals after the thaw. | All held. |
| Seven minutes of random faults with the hour's seed, and 13 freezes of up to 12 s by `fsfreeze` | not run | All held. The longest wait with a live majority was 2.4 s. |

## The hour again

We repeated the hour twice, with the nodes' data, their logs and the record on a `tmpfs`, so that no other program's use of the disk could disturb it. The recorder and up to eight nodes shared six cores of a busy machine.

```sh
millrace verify --nodes 5 --duration 1h --seed 1639923477 --data "$tmpfs/run"
```

| Commit | Writes sent | Faults that bit | Measured stalls | Longest wait with a live majority | Verdict |
|---|---|---|---|---|---|
| [`2b35ef2`](runs/results/verify-hour-third.txt) | 1,070,276 | 971 of 998 | none | 2,625 ms | **Broke P5 once:** a timer was due 4.5 ms early, for [another reason](shard-time.md#the-order-of-two-readings). |
| [`96ed7b5`](runs/results/verify-hour-fourth.txt), with that fix | 1,061,921 | 953 of 999 | none | 2,347 ms | All held, also by the stricter checker of `1efb254`. |

None of the four rules that `f77f5f5` had broken was broken again. That agrees with a stalled disk as the cause, but does not prove it, because the code has changed too.
In memory an fsync costs nothing, so this says nothing about an hour on a disk.
