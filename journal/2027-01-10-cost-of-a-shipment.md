# What a shipment costs on one-core nodes

Date: 2027-01-10
Status: [continued](2027-01-10-less-for-a-shipment.md). The goal of 3,600 shipments a second for each core is not shown to hold, and a shipment is no cheaper than on `a46fcb10`.

## Problem

On three one-core nodes, `bench shipments` took 4 to 7% more CPU time than on `a46fcb10`. The goal needs 15% less.

## Method

The machine was shared, and one build took from 241 to 277 µs within two minutes. So a change and its control ran **at the same time on the same cores**,
as two clusters of three nodes, in three pairs. Each was offered 4,400 shipments a second for 20 s, with 3,000 residents a node, which kept the cores about 80% busy.
The cost is the nodes' CPU time after the first 5 s, with the kernel. A difference of under 1% is noise. Both builds of a pair were profile-guided, or neither was.
Only the last pairs on the stream and the runs at 10,800 had their journals checked. No run had a wrong answer.

## Where the time had gone

With both builds profile-guided, the loss on the stream was 3.5, 2.6 and 3.7%. One `perf` profile of both unguided builds, at 3,800 a second each, divided 3.6% thus:

| Part | Difference |
|---|---|
| [Packing and unpacking write sets](2027-01-10-smaller-write-sets.md) | 1.7%, which falls to nothing near the limit |
| Checkpoints, whose blocks now have 4 KiB instead of 8 | 0.7% |
| Applying commands | 0.5% |
| Finding a request's descriptor | 0.3% |

Lanes, the shared log and labels did not show: frames and the log's writes took about as long as before. The first two rows buy fewer bytes on the network and cheaper cold reads, so they stay.

## The changes

| Change | CPU time saved in each pair | In the profile | Verdict |
|---|---|---|---|
| Raft's frequent messages are coded without reflection | 1.5, 1.1, −0.8% | From 1.9 to about 1.1%, at different rates. An append with one entry takes 4 allocations instead of 13 | Kept |
| A batch of timers, envelopes, confirmations or jobs has its rows fetched into the processor's cache | −0.4, 0.4, 1.1% | Timers and bundles fell by 0.2 to 0.5% of the total, measured together with the next row | Kept, though the totals cannot tell it from noise |
| Single slots and the next command are fetched ahead | 0.4, 0.4, 0.4% | Requests did not get cheaper | Taken back. See "Fetch single rows' slots and the next command ahead of their use" |
| A new profile for the compiler | −0.7, 0.7, 0% | | Renewed, without a gain |
| No packing of write sets at all | −0.8, 0.8, 0.4%. At 3,000 a second: 0.8, 0.6, −0.3% | The cores were busy enough to switch most of it off anyway | Not taken |

The first guess was that the stale profile explained the loss. It explained none.

## The result

These compare the two kept changes and a new profile with `a46fcb10`, in µs.

| Interface, and rate of each cluster | `a46fcb10` | Now | Dearer by |
|---|---|---|---|
| Stream, 4,800 | 251, 261, 258 | 255, 264, 262 | 1.6, 1.1, 1.6% |
| Zeebe, 1,800 | 450, 475, 533 | 470, 480, 555 | 4.4, 1.1, 4.1% |
| REST, 1,300 | 759, 728, 770 | 782, 746, 785 | 3.0, 2.5, 1.9% |

On the stream, the p99 was longer too: 101, 194 and 221 ms, against 95, 168 and 174. The two generators shared one core and filled it in the last two rows, so those are only a rough guide.

Alone and in turn at the goal's 10,800 a second, `a46fcb10` took 199, 202 and 199 µs, with p99s of 98, 83 and 89 ms. This build took 214, 217 and 224 µs, with 104, 86 and 102 ms, and so missed the limit twice.
That is 7 to 13% dearer. But the same generator also took 8 to 17% longer in those runs, which points at the machine. In a fourth turn under `perf`, this build took 203 µs, and `a46fcb10` refused 13% while its writes were slow.
A second series, with the final profile, gave 236, 214 and 217 µs (146, 84 and 89 ms) against 204, 224 and 205 (71, 88 and 87 ms).
So this build was dearer in five of six turns, and kept the limits in three where `a46fcb10` did in six. Pairs that share cores may hide a cost that a node has alone. A quiet machine has to settle it. Runs of 20 s with few residents are no score.

## Why the goal is missed

The profile is flat. These are the shares of a Go profile with 12,000 a second offered. Indented rows are parts of the first.

| Part | Share |
|---|---|
| Applying commands on the leader | 36% |
| &emsp;Running steps | 10% |
| &emsp;Writing rows | 5% |
| System calls | 9% |
| Reading, checking and fingerprinting requests | 8% |
| Checkpoints | 6% |
| Applying write sets on followers | 6% |
| Reads and leases | 5% |

Across those, allocating takes 6%, copying 5%, finding rows in memory 5%, replaying journals 4%, and mutexes 1%. In the `perf` profile, no place allocated for more than 0.2%.
So without any allocation, replay or lock, a shipment would be 11% cheaper, which is still short of the goal. The next step would have to change the rows or the calls: fewer rows for a message, or calls in batches.
