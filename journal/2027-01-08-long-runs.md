# Why long runs refused starts

Date: 2027-01-08
Status: current. It continues [carried rows](2027-01-08-carried-rows.md), and replaces the pacing in [one thread](2027-01-08-one-thread.md).

## The problem

Three one-core nodes kept the limits at 13,500 shipments a second for 45 s. Over two minutes they refused starts at 10,100 and 10,700, once with a p99 of only 71 ms.

## Method

A build with probes (`3c585a10`) noted each checkpoint, merge, scrub, comparison, slow sync and refusal, and the generator noted its latencies ten times a second.
Its two pairs of runs on a machine of their own were void, because the host withheld a quarter to two fifths of the CPU time. So the figures are from single runs on a shared EPYC, on which a shipment took
up to 350 µs. They show durations and sizes, and no score. **That these were the causes on the quiet machine too is inferred.**

## Checkpoints did not get their share

A checkpoint takes about 0.2 s of CPU time, so at its share of 20% it should last a second. It lasted five. The pacer timed its slices by the clock. With one thread, each write of 192 KiB gives up
the thread and then waits for its turn, so it counted as 3 ms of work and earned 12 ms of pause. After that it waited up to 12 ms more for the loops, even under full pressure.

The three stores queued for their one writer, and settled just below the size at which starts are refused. Carrying then held the young rows twice for a moment, which crossed that size.
That is sampled once a second, so one such moment refuses a shard's starts for up to a second.

Now a step counts for at most 0.3 ms, waits count towards the pauses, and work that is behind its share only yields once. The share could then fall to 14%. Rows that are being carried are no backlog.

| Median and worst | Rate | Busy | Waiting for the writer, s | Writing, s | A store's rows in memory, MiB |
|---|---|---|---|---|---|
| `d22fe3dc` | 10,000 | 95% | 7.9 and 17 | 4.9 and 11 | 226 and 279 |
| With these changes and the next | 9,000 | 76% | 0 and 1.0 | 1.9 and 4.2 | 147 and 173 |
| The same, with a backup on the same pacer | 8,000 | 87% | 0 and 4.9 | 2.8 and 7.6 | 147 and 195 |

Starts are refused from 241 MiB. The first run was overloaded and the others were not, so the table overstates the gain. The three rules were not timed apart.

**A carried row that is deleted now frees its cell.** It used to leave a tombstone of its full size. By itself that took `BenchmarkShipment/hot` from 13.9 and 13.3 µs to 12.2 and 12.2, in alternating runs on a quiet machine.

## Merges

They begin after three minutes, so only a hold meets them. In ten minutes of one store at 4,300 a second, 87% of their output was starts and mailboxes, whose keys are random. No journal or message was rewritten.
They cost 14 ns a byte, or 1 µs a row. The first round wrote 150 MB and the second 400, which for three stores is 9% of a core. The base level was smaller than one round, so its rows were pushed on at once, and into the last level.

We ran `BenchmarkShipment` with all sizes divided by six. The figures are bytes merged for a shipment, and the counts are scaled back. A hold of ten minutes gives a store under 3 million. Two runs differed by up to 5%.

| Base level, ratio of levels | After 3 million | After 7.5 million | Expiring after 2.4 million, at 7.5 | That store's size, MiB as scaled down |
|---|---|---|---|---|
| 64 MiB, 10, as before | 487 | 595 | 1,288 | 809 |
| 512 MiB, 10 | 428 | 667 | | |
| 256 MiB, 6 | | | 1,335 | 997 |
| 256 MiB, 2 | 304 | | | |
| 256 MiB, 4 | 287 | 532 | 1,073 | 1,435 |
| 128 MiB, 4, and reclaiming | 205 | 593 | 1,009 | 810 |
| **256 MiB, 4, and reclaiming** | as above | as above | 1,034 | 777 |

Larger levels let the tombstones of expired journals rest one level above their rows, which nearly doubled the store. The reclaimer had ignored runs of rows under 1 KiB. It now takes them, once they add up to 128 MiB.

A deeper level 0 would only have moved the merges beyond the tenth minute, and was not tried. Blocks cannot be copied without recompression, since random keys interleave in every block.
**Merges still take about 5% of a core by calculation, so a hold cannot quite reach what a short run does.**

## Other stalls

A follower that audits a write set scans its timers for the first time in seconds. It ordered them all without a yield, for up to 15 ms. We first blamed the carried rows, and ordering those as they came changed nothing. It now yields.
The stalls of backups are [in their own entry](2027-01-08-continuous-backup.md#the-stalls).

## What was not built

Sorted write sets would not help a follower, whose tables are hashed. A small hot layer would save at most the searches of the hash tables. Those are 6% of a core, spread over more than twenty callers, of which none has over 0.4%.

A shipment still keeps about 1.1 KB: 694 B of journal, 187 of message, 72 of start, 68 of mailbox, and about 80 of changes, sweeps and index. Blocks of 16 KiB would save 30 B, but a storm would read twice as much.
