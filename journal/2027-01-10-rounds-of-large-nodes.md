# The rounds of large nodes

Date: 2027-01-10
Status: current. It continues [lanes](2027-01-10-lanes.md).

## Problem

Three nodes of eight cores took 465 µs for a shipment at 36,000 a second, where `a46fcb10` took 351. The batch interval followed the share of the
cores, or of the fullest loop, that was busy. The single loop of `a46fcb10` was 81% busy, so it got long intervals by accident. Three lanes are each about 42% busy, so they ran over
twice as many rounds. Each round wakes 24 replicas and costs three syncs.

These are single runs of 20 s on a quiet machine with 32 cores and one disk.

| 36,000 a second | µs | Log writes and frames of a node, a second | Median and p99, ms |
|---|---|---|---|
| `7db3989f` | 423 | 661; 4,279 | 20; 42 |
| Without yields and without packing | 419 | 669; 4,430 | 18; 43 |
| `a46fcb10` | 352 | 267; 984 | 34; 66 |
| One lane | 328 | 276; 1,057 | 29; 46 |
| An interval of at least 10 ms | 326 | 248; 2,148 | 34; 51 |

## The rule

**The interval is at least 4 ms for each busy core,** within the latency budget. The older rule asks more than that of a one-core node at any load, and an idle node has no busy core, so neither changes.

| Option | Why not |
|---|---|
| A floor of 10 ms from four cores and a quarter of load on | The interval would jump. Longer rounds lower the load, so a node near that point would swing between the two. |
| Fill one lane before the next | A group's lane follows from its id, so that a sender knows it. Groups would have to move between loops. |
| Count all lanes as one loop | It gives what one lane gave, which is 328 µs, and nothing to a node of four to seven cores. |

## The result

### Three nodes on one machine

These ran in turn on a quiet machine, at 36,000 a second for 20 s, with 2,000 residents a node and without a profile for the compiler. No answer was wrong, and nothing was refused.
The host withheld 8% of the time in the first run with the rule, and at most 1% in the others. An earlier series, in which it withheld 26 to 40%, showed nothing.

| | Without the rule | With it |
|---|---|---|
| µs a shipment | 459, 462, 453 | 413, 331, 314 |
| The same without the first 7 s | 418, 420, 411 | 399, 328, 307 |
| A publication's median, ms | 18, 20, 17 | 51, 38, 38 |
| The worst p99, ms | 39, 41, 38 | 185, 58, 59 |
| KB written | 9.4, 9.3, 9.4 | 8.2, 8.4, 8.1 |
| The disk was busy, % | 87, 87, 86 | 69, 45, 38 |

| µs in the last pair | Before | After |
|---|---|---|
| Running entries | 139 | 115 |
| Raft, the mesh, the router and the frontend | 75 | 45 |
| The gateway | 31 | 24 |
| Go's scheduler | 24 | 17 |
| Sockets | 21 | 12 |
| Reads; the leader's duties | 17; 17 | 14; 11 |
| The log | 16 | 5 |
| Checkpoints | 16 | 14 |
| Applying write sets; packing them | 13; 10 | 12; 10 |
| Comparisons and scrubs | 13 | 12 |
| The view, the collector and the rest | 17 | 14 |

**The cost fell by 30%, for 20 ms more of the median. The goal of 300 µs is missed by 14 to 31.** The limit is about 265, which these nodes take at twice the rate. A run this short also pays for each store's first comparison, which
hashes all that is in memory. In two minutes on small nodes, comparisons took under 0.5%.

### Twelve machines of eight cores

Each is one run of 20 s on a new cluster. The newer build also has other changes of the day. The last three rows are switches on the branch `lost-fewer-shards-and-more-lanes` (`0c7df20d`).

| µs of the engine and of the machine; worst median and p99; refused | 1,300 for each core | 2,000 |
|---|---|---|
| `4aaf1baa` | 417, 502; 54, 112; none | 332, 407; 105, 636; 5.9% |
| **With the rule** | 359, 423; 73, 580; 2.7%, as the first run on new machines | **290, 357; 96, 279; 0.6%** |
| And write sets always packed | 358, 412; 56, 125; none | 301, 354; 86, 271; 0.5% |
| Packed, with five lanes | 387, 456; 60, 141; none | 311, 369; 94, 258; 0.3% |
| Packed, with a shard for two cores | 345, 406; 59, 105; none | 292, 347; 76, 361; 2.4% |

- **We guessed that the lanes or the network's bytes were the limit.** Neither is. More lanes only cost more, and packing sends 6.9 KB instead of 10.3 for the same CPU time of the machine.
- **Half as many shards** save 2 to 4%, but refused more, and leave the leads fewer pieces to balance. We kept one for each core.
- **A score of 2,000 is missed.** The machines complete that rate with a fifth of their time idle, but the median is then at the limit that the p99 must keep. At 1,300 they are 36% idle, and a write spends 15 ms in the mesh, 6 in the queue,
  7 in the commit and 3 in being applied. A publication does that twice.

## The trunks' flush

The latency budget lets a reply leave as soon as its entry has been applied. But between cells, a large node's calls and replies travel on the trunks, which the control loop flushes, and no lane's commit brings that forward.
So each waited half an interval on average. **A node of eight or more cores now flushes its trunks twice in each interval,** as a relay does. That adds a bounded number of packets, however many lanes it has.

On twelve simulated nodes with three lanes, a start's median fell from 27.0 to 18.4 ms, and a node's frames beyond its cell rose from 373 to 517 a second. That is the load of `TestLanesAddNoFramesBeyondTheCell`, with the simulated `Cores` set to eight.

Twelve real machines agree about the mesh, but showed no gain for a whole request. Their hosts were busy. Each is one run at 1,300 for each core, with the switch on the branch `lost-four-flushes` (`951f0bc1`).

| Flushes in an interval | 1 | 2 | 4 |
|---|---|---|---|
| Withheld by the hosts, % | 12 | 15 | 8 |
| A write's wait for the mesh, ms | 24 | 20 | 13 |
| A publication's median, ms | 90 | 94 | 80 |
| Frames a second | 2,233 | 2,729 | 3,975 |
| µs of the machine | 484 | 474 | 504 |

Two cost nothing that these runs can show, and four about 5%, so we took two. Four deserve another try on calm hosts.

## Where the bytes go

A shipment wrote 9.7 KB on three replicas. Three large nodes that share a disk of 500 MB/s stop there, at about 50,000 a second. We counted each write of three one-core nodes, on a crowded machine.

| Bytes on one replica | 3,000 a second | 6,000 | What they follow |
|---|---|---|---|
| Entries of the log | 1,311 | 1,300 | The requests. 640 are variables and ids that the clients drew at random. |
| Tables, compressed | 1,140 | 1,173 | Before compression, the journal has 1,035, the message 244, its buffer 103, the start 95, and the rest 100. |
| Retained rows, of which 93% are journals | 460 | 470 | The number of checkpoints |
| The two commit records | 407 | 171 | 8 KiB for each batch of the log |
| Padding of the log's last block | 229 | 99 | 4 KiB for each batch |
| Zeros ahead of small batches | 1,057 | 245 | They end once the log has its full size, of 256 MiB for each core, and reuses its files. |

Merges add about 200 in a long run. Longer rounds cut the last three rows, and larger batches get no zeros at all.

**A checkpoint that is merely due now waits for up to a second interval,** if the last one retained over 1 MiB and the store has gathered less than 16 times that. The limit on its size is as before, and so is the most that a restart replays.
A store of a large node is far from that limit: it had 45 of 112 MiB at each checkpoint, by calculation. These ran side by side for two minutes, at 1,000 a second for each shard.

| On three replicas | Retained rows, B | Tables, B | µs | Peak memory of a node, MiB |
|---|---|---|---|---|
| Before | 1,278 | 3,518 | 807 | 724 |
| After | 820 | 3,431 | 809 | 814 |

That is 0.55 KB, or 6%. It costs a moderately busy node up to twice the replay after a crash, which we did not time. One-core nodes near their limit checkpoint by size, and gain nothing.

| Not taken | Why |
|---|---|
| Compressing the log, or Zstandard for the tables | Each saves about 1 KB, for 1.3% and 8% of the CPU time. [Both lost before](2027-01-08-rows-and-the-cache.md#what-lost), and with a disk for each node the cores are the limit. |
| Compressing the retained rows | By the tables' ratio it saves 0.25 KB of what is left. |
| A pool of recycled segments | It cut discards from 170 to 47 MB/s at 50,000 a second, and the p99 stayed at 1.2 s. Those discards are of reserved files that were never written. |
| Larger segments | We guessed that opening one sets the p99. Such a batch took 7 ms against 2.7, and 3 of the 80 that took over 20 ms were of that kind. |
| Holding checkpoints to 3% of the cores | The p99 rose from 1.1 to 3.0 s. |

## One-core nodes

**Nothing here makes them cheaper, and no hold of ten minutes was made.** Profiles of one, two and eight cores are as flat as [before](2027-01-10-less-for-a-shipment.md). Apart from system calls, copying and finding rows,
no function has 2% of the time on eight cores, and no line makes more than 4 of a shipment's 100 or so allocations.

One cost grew with overload. At each tick the router looks at every call that is older than 50 ms, and those have left the processor's cache. It now fetches them ahead. In one pair of overloaded clusters, side by side, the tick fell from 0.9% to 0.4% of the nodes.
