# Bringing a job to a worker that moves, and filling a poll from many shards

## The problem

Ten service tasks on an idle cluster of three nodes took over 480 ms with the Go worker, and 58 ms with a worker that polls
one node. A shard's node sent no hint if a worker had polled it in the last 500 ms, and otherwise told one node that had
had an idle worker in the last 8 s. The Go worker sent each poll to the next node, as a load balancer does for any worker.
So the hint often went where no poll was, and the job waited for the repeat at the next tick.

The simulation showed that it is far worse on more nodes. A node remembers only the eight nearest nodes with demand. A
worker that goes round leaves demand on all of them, and its job waited until that had run out, for up to 8 s.

## Options

`TestAJobReachesAnIdleWorkerWithoutWaitingForARepeatedHint` runs 100 jobs one after another, with links of 0.5 ms. Each cell
has the mean and the worst wait of a job in milliseconds of simulated time, and the hints for each job.

| polls | before | hint all eight (`20f193f9`) | pass one hint on | and some repeats too |
|---|---|---|---|---|
| 3 nodes, one poll on one node | 2.7, 8; 0.6 | the same | the same | the same |
| 3 nodes, four polls that go round | 58, 191; 0.7 | 2.7, 7; 1.2 | 2.7, 8; 0.6 | the same |
| 3 nodes, one poll that goes round | 64, 179; 0.8 | 3.7, 11; 1.4 | 4.4, 12; 1.3 | the same |
| 24 nodes, one poll on one node | 6.0, 24; 0.9 | the same | the same | the same |
| 24 nodes, four polls that go round | 441, 5,868; 5.5 | 448, 6,183; 41 | 11, 28; 7.3 | the same |
| 24 nodes, one poll that goes round | 925, 8,370; 10 | 814, 8,430; 65 | 85, 6,257; 14 | 15, 116; 14 |
| a poll on each node | 0.1, 2; 0 | the same | the same | the same |

- **Hinting all eight** cures three nodes, and on 24 it only multiplies the hints.
- **Withdrawing demand** when a node's last poll leaves would be exact, but costs gossip for every poll. It was not built.
- **Passing one hint on** was chosen. It goes round the nodes with demand until it meets a poll, and goes on if the shard has
  more than the polls there take. That also brings the jobs of a wide multi-instance to other nodes' workers at once,
  where they used to wait for a tick. A node passes on at most 32 hints of a type in a tick that have come far, so its work
  does not grow with the cluster.
- A hint can pass a node just before the poll comes there. So the first, second, fourth, eighth repeat and so on are passed
  on as well.
- **The Go worker** now keeps a poll on its node while that gives jobs, which makes it the row of one node. It moves on after
  an empty poll, because that node may be cut off.

## One poll, several shards

A poll was paired with one shard, so 64 jobs on 24 shards took 21 polls of 32. Now a poll is divided among up to 32 of
the shards that are thought to have jobs, as long as the other waiting polls get theirs. With as many polls as shards
nothing changes.

The first idea was a count in each hint. But a leader does not know how long a queue is, which lies on its disk, and a count
would be stale by the time of the fetch. Instead a shard is expected to have one job, and as many as it has given so far if it
says that it has more. So a deep backlog soon costs one fetch for each poll again. Expecting four times its last answer
overshot, and took 22 polls of 32 for 320 jobs on 96 shards.

Two things must not get worse. A silent shard must not keep back the others' jobs, so the poll is answered after 100 ms,
and a later answer is abandoned like that of any lost fetch. And the answer must stay as small as one shard's, so each
shard gives only its share of the bytes. A shard that was too slow, or whose job was too large for a share, is next asked alone.

## A worker that never waits

A node told the others of its worker only when a poll had to wait. A worker that polls once a second, on a node whose own shards
always have a new job, so never got the jobs of the other nodes, however much room it had. A poll that is not filled now
counts as demand too. One that is filled does not, so that workers which are busy on every node keep to their own shards.

## What it costs

On the main job, leasing and dispatch together take 1.7% of a node's CPU time, so nothing more was done to make activation cheaper.
