# One log for all lanes

Date: 2027-01-10
Status: current. It replaces the layouts that [lanes and labels](2027-01-10-lanes-and-labels.md) proposed.

## Problem

A lane is a loop with its own replicas, and `wal.Log` belonged to one loop throughout. The proposal gave each lane a log. That needs a *layout* on the disk, a rewriting of all logs when
the cores change, evidence against a missing log, and a mark and two receipts for each. It kept one shared log in reserve, because profiles suggested that its writer is full at 90,000 shipments a second. The goal is 100,000.

## What one writer can do

A shipment logs 1.3 KB on each replica, so the goal is 130 MB/s. This is the writer of the time, alone, with 24 groups, direct I/O and no receipts. There were two runs of each size on four cores of a Xeon virtual machine.

| A batch of | 32 KiB | 128 KiB | 512 KiB | 2 MiB |
|---|---|---|---|---|
| MB/s | 204, 210 | 447, 518 | 587, 596 | 730, 704 |
| µs in all | 161, 156 | 294, 253 | 893, 880 | 2,873, 2,978 |
| µs of CPU time | 75, 74 | 134, 128 | 462, 455 | 1,513, 1,551 |
| µs of that for encoding and checksums | 11, 10 | 31, 30 | 142, 138 | 479, 470 |

So the goal takes a fifth of the writer. The earlier estimate probably counted the fixed cost of each sync as if it grew with the rate.

`BenchmarkLanes` has six lanes write as fast as they can, with receipts, and with two parts of each lane on their way. It ran three times, while other work kept that machine at a load of 110 on 32 cores and shared its disk.

| All lanes add in a round | One log, MB/s | Six logs, MB/s |
|---|---|---|
| 24 KiB | 19, 20, 41 | 37, 64, 61 |
| 192 KiB | 148, 115, 164 | 251, 96, 280 |
| 1.5 MiB | 317, 361, 474 | 823, 1,034, 630 |

**Six logs are about twice as fast when nothing else limits them,** since this disk serves several syncs at once. One log still carries the goal, with rounds of 1.2 to 1.7 ms on the busy machine. We chose it for what it deletes.

**Its limit is 300 to 700 MB/s here.** By calculation, 64 cores at 2,000 shipments each with three replicas need 500, and 16 cores of `chain` at 1,300 each need 780 unless large values are packed.
The next step would be to write the pieces of one large batch side by side, which leaves the format alone.

## The options

| Option | Verdict |
|---|---|
| A log for each lane | Not built, for the reasons above. |
| One lock around today's log | No. Entries would appear and vanish between two calls of a lane, and the simulation has one thread and would never show that. |
| **Lanes submit parts, and a writer gathers them** | Built. |
| Each lane encodes its own part | No. That takes 3% of a core at the goal, and would move it from a writer with room to the loops that are the bottleneck. The record's checksum would stay with the writer anyway. |
| Several batches in flight | No. `Open` tells a torn end from damage because a batch begins only once the one before is durable, so this needs a new format. |

## The design

- A `wal.Lane` holds the groups that its loop has asked for. What their readers see changes only in that lane's own calls.
- The writer keeps each group's last hard state and last entry, so that it can begin a segment without asking any lane. The records, the mark and the receipts are as before, and lanes leave no trace on the disk.
- A lane may have as many parts on their way as there are lanes. With one part each, it would find the writer busy after each of its own writes, and by calculation wait up to twice as long on a slow disk.
- Each lane gives up old segments for itself, and the writer deletes those that all have given up. A lane that stands still keeps the log from shrinking, as a stuck apply loop does, but holds up no write.
- Reads of old entries no longer run on the writer's loop.

**The first batch is the one place where lanes wait for each other.** It overwrites the mark that shows a disk to be older or empty. So the writer itself restates the doubts of all groups, also of those that no lane has asked for,
and it waits for a first part from every lane.

## What the tests found

- The log's own tests now change between three, two and one lanes at each restart. The random test, with parts that build on unfinished ones, passed 1,500 seeds. `TestLanesOnRealThreadsWithRealFiles` is for the race detector.
- Two tests changed. A lane now forgets released entries beyond the spare size even while another lane pins their segment, so the test of pinning puts its two groups into one lane. The random test lets a crash leave a group unverified if an earlier part of the lost batch had revoked that.
- **Our first two simulations of the wait passed without it.** Older and empty disks have other defences. It matters only if all of a group's disks are copies from before the founding, and each node stops again before its lanes have run.
  Without the wait, `TestCopiesFromBeforeTheFoundingFoundNothingAfterAStartWithoutLanes` then gets a 404 for a confirmed instance.
- `TestABadDiskIsRememberedAlthoughOnlyTheControlLoopHasRunOnIt` failed at first for a reboot onto an older copy with `--trust-disks`. That flag declares that this never happens, so the case was wrong and is left out, as in the test that it extends.
- A commit index waits for a batch that something else needs. Once quiet lanes stopped probing the disk, theirs could have waited for ever. A lane now stores it after any other lane's batch.
- `go test ./internal/testing/sim -run TestARegionIsLostWithTheCatalogAndTheOtherGoesOn -lanes 0 -backup-seeds 90` failed in 5 of 60 seeds while lanes were still off by default, and in none with one lane. In the one that we read, a pending
  successor never got a quorum. We saw no sign that the log is at fault, but did not find the cause.

## The cost with one lane

Three one-core nodes of each build took 3,000 shipments a second, at the same time on the same cores, three times. A shipment cost 397, 462 and 435 µs before, and 398, 462 and 439 with the shared log.

A batch of up to 512 KiB is now encoded in the buffer that the disk reads. By the profiles, that spares a copy of 0.8 µs a shipment, which is too little for such pairs to show.
