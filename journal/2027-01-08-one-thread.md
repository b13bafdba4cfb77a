# One thread for one core

Date: 2027-01-08
Status: current. It continues [the whole node](2027-01-08-whole-node.md), and replaces the rule for early acknowledgements in [the commit path](2027-01-08-commit-path.md).

## The problem

The score ended at the p99 of publications while the cores were 72% busy. The goal was to keep the limits at 90 to 95%.
**That is missed.** The limits are now kept at 82%, in runs of 45 s. A round did not become measurably cheaper.

## What the cores did

We sampled all three cores every 0.5 ms with `perf`, and drew each sample as one letter on a line. That showed these causes.

- **The kernel shared the core equally** among Go's three threads. A collection took up to half of 50 ms, and its sweeper ran for 6 ms at a time while requests waited.
- **A checkpoint that fell behind lost all its pauses at once,** when 180% of its size was in memory. It then took up to 34 ms of 50.
- **Copying the carried rows** ran on the apply loop without a yield, for 6 to 8 ms.
- **Followers competed with the leader,** above all while they audited a write set. Up to half of the slowest publications overlapped that, against 3 to 7% of all.

## What was built

1. **A node with one core runs one goroutine at a time.** `GOMAXPROCS=1` had lost before. It needs three things beside it.
   - A call that waits for the disk gives the thread up beforehand (`platform/aside`). Go's monitor would take 1 to 20 ms to notice. This links to two functions of Go's runtime that gVisor also uses.
   - A yield lasts until Go has polled the network, which `Gosched` alone never makes it do. Bulk work yields after each slice.
   - During a sweep, the node has Go poll every 0.2 ms, by stopping the world for a moment. That relies on undocumented behaviour. If Go changed it, sweeps would again delay requests by up to 10 ms.
2. **A checkpoint is hurried by degrees,** with the square of how far it is behind, from a share of 20% instead of 15%. That one rule replaces two. Turns are 1 ms instead of 2, and the carried rows are copied with pauses.
3. **Followers give way to leaders at any time,** and not only in a burst. Outside one, an entry stops doing so after 25 ms, so that a failover finds hardly more to apply.
4. **Every durable batch is acknowledged early.** That was only done where receipts were slow by their least time. But on a full core they mostly wait for the core.

## Results

Three one-core nodes carried 13,500 shipments a second for 45 s, with 20,000 residents each, on an EPYC virtual machine that did nothing else. The two runs of a row ran at the same time.
Each is a single run, without merges, and none is a score. The switches and scripts are in `45b2a91d`. One setting gave 101 and 150 ms in two rows, so compare only within a row.

| What differs | µs a shipment | Busy, % | Publication, p50 / p99 in ms |
|---|---|---|---|
| Three threads → all four changes | 194 → 194 | 82 → 82 | 39 / 135 → **34 / 80** |
| 1 and 2 → with 4 | 199 → 198 | 84 → 84 | 43 / 150 → 38 / 120 |
| 1 and 2 → with 3 | 190 → 192 | 80 → 81 | 33 / 101 → 34 / 94 |
| 1 and 2, with a longest interval of 16 ms → 8 ms | 194 → 200 | 82 → 84 | 41 / 122 → 35 / 133 |
| Three threads → 1, both overloaded | 245 → 262 | 93 → 94 | 89 / 425 → 100 / 421 |

The runs with three threads already had the pauses in carrying and the yield after each slice. Change 3 had no limit of 25 ms yet, and turns of 0.25 ms instead of 0.3. The interval stays at 11.7 ms.

**The last row was the machine's first,** and its nodes were touching fresh memory throughout. Three threads refused 10% of the starts, and one thread 14%. So change 1 by itself has no clean pair.
Run in turn on a busy machine at 12,500 a second, its prototype took 192 µs instead of 208, and 32 / 115 ms instead of 42 / 186. Change 2 was not timed alone. With it, at most 1% of the slowest
publications overlapped a hurried checkpoint, against 38% in the first row's run without.

On that busy machine, at a load of 70 to 80, two runs of `overload` with one thread did not return to the limits, where one with three threads had at a load of about 35. Side by side under such load, neither did.
They also accepted about equally many starts, 20,700 and 19,200 of 300,000 in turn. That scenario has yet to run on a quiet machine, as has a storm that reads from the disk.
A storm of 40,000 timers on two single nodes side by side ended after 2.0 s with one thread, and 4.4 s with three.

## What was not built

- **Keeping Go's sweeper from running at all,** so that allocations pay for the sweep. It needs a variable of the runtime to which the linker refuses access.
- **One sync a round, and a loop that polls its own sockets.** With one thread, receipts are 1.7% of the core, and Go's scheduler and monitor 1.7%.

## What is left

Two thirds of the slowest 1% still overlap a collection, against a tenth of all requests. Marking takes 6 to 14 ms, and cannot be put off. The view advances for over 2 ms at a time without a yield.
A first touch of 2 MB stops the core for about 7 ms on some hosts. The p99 at half the score and the idle latencies were not worked on.
