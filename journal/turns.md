# What a turn costs

Date: 2027-01-01
Status: current

## The problem

On separate one-core machines a node was full at 500 shipments a second, in a cluster of three as in one of twelve. Applying commands took 17% of
its core. The rest went on 21,000 context switches, 3,000 timer interrupts and 1,800 packets a second, whatever was in them. On one machine the same
overhead was smaller, and still at least a quarter of a shipment's cost.

## What was found

**Go's monitor thread used a sixth of the process.** The threads' own counters in `/proc` showed one with 51,000 voluntary switches beside
5,000 to 9,000 for each of the others. Whenever the monitor has taken a processor back from a system call, it goes back to waking every 20 µs, and a
node does an fsync 200 times a second. `GOMAXPROCS=1` changed nothing (22,137 switches a second), which ruled out our first guess, threads that
hand work to each other.

Go has no setting for it. But a thread inherits its timer slack, so the node sets 500 µs and executes itself again. The monitor's share fell from 99
ticks to 22. `SCHED_BATCH` goes the same way, and keeps a thread that is woken from taking the core at once. Both apply only with fewer than three cores.

**A frame passed through four goroutines** of ours and gRPC's, and each was answered by a bare TCP acknowledgement, since Linux does not delay those on a
socket that never talks back. A link is now a plain socket with a length and a checksum, which is also less code, and asks for every second acknowledgement only.

**A request waited for clocks that knew nothing of each other.** A leader's replies come in one burst, after its commit, and then waited half a
beat for the mesh's round. The commit now prompts the round. With that wait gone, the beat could grow from 14 to 20 ms. The heartbeat that confirms reads, and its answer,
share the packets of the entries.

**Clients sent every 2 ms,** however busy the node was. The node now tells them two fifths of its beat.

**The beat undid every saving.** It followed the time in which any loop was busy, so a cheaper turn brought a shorter beat and more turns: with
slack and batching alone, frames went from 993 a second to 1,324. It now also follows the apply loops, whose load does not depend on it.

## Numbers

Three nodes at 6,500 shipments a second for 20 s, on each of four 8-core machines, the variants in a different order on each.

| | CPU a shipment, µs | p99, ms |
|---|---|---|
| before | 406, 355, 389, 379 | 118, 72, 84, 88 |
| **all of the above** | 323, 299, 244, 272 | 87, 78, 61, 69 |
| without `SCHED_BATCH` | 349, 302, 249, 282 | 145, 82, 60, 63 |
| with a longest beat of 14 ms | 338, 297, 361, 355 | 110, 63, 81, 146 |

At 700 a second a start's p99 went from 28, 24, 21 and 20 ms to 24, 14, 15 and 15. The shortest beat was then cut from 3 ms to 2.

## What did not help

- **Collecting garbage less often,** again. A node's collection takes 25 to 200 ms of wall time every 3 s on the slow machines, which looked like the
  p99. With `GOGC=400`, 12 of them had a p99 of 129, 153 and 157 ms beside 101, 141 and 136 without. With `GOGC=200`, three nodes at 9,000 a second had 157 and 217 ms
  beside 78 and 79, and 400 MiB more. New memory is dearer than marking.
- **Tuning the beat on separate machines.** Longest beats of 12, 18 and 25 ms differed by less than one set of 12 machines did from the next.

## Left

`cmd/millrace/default.pgo` is the merged CPU profile of three nodes at 9,000 a second (`/debug/pprof/profile`, then `go tool pprof -proto`). Renew it when the hot paths change.
