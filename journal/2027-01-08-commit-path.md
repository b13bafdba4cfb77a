# The commit path

Date: 2027-01-08
Status: current, except that [the single sync was taken back](bugs/2027-01-09-three-damaged-logs.md). It supersedes the batch interval of [turns](turns.md).

## The problem

A node that was half idle already waited the longest batch interval, so two thirds of a request's time were deliberate waiting. On an idle cluster a reply
waited for three syncs in a row, and the second commit of a publication for a 2 ms interval. Each leader's entries also cost every replica a write of their
own: 200 batches a second for 85 rounds.

## What was built

1. **One sync on the reply's path** (`3eb7510c`). An entry is committed when all three replicas have synced its batch, or two have synced its receipts.
2. **Direct I/O** for the log and its receipts (`546095c6`).
3. **An interval that follows the spare time** (`375acf25`), with credit on a quiet node.
4. **Nodes in step** (`38bc6b3b`), so that one write serves a round.

Each row adds one change to the row above. The five builds ran at the same time on one otherwise idle machine, each with three one-core nodes, for 6 to 12 s
(`bench shipments --residents 5000`). The figures are medians of three runs, in ms, as p50 / p99. They include the generator's own delay in sending, about 0.6 ms.

| | Start at 30 a second | Publication at 30 | Publication at 3,500 | µs at 3,500 | Publication at 7,500 | µs at 7,500 |
|---|---|---|---|---|---|---|
| Before | 3.6 / 8.4 | 5.7 / 13.2 | 32.9 / 56.5 | 585 | 52 / 160 | 373 |
| 1 | 2.6 / 6.0 | 4.2 / 9.2 | 32.2 / 52.2 | 597 | 49 / 202 | 383 |
| 2 | 2.5 / 5.6 | 4.2 / 9.0 | 31.2 / 51.9 | 592 | 49 / 163 | 380 |
| 3 | 2.4 / 3.7 | 3.4 / 5.7 | 13.6 / 29.8 | 877 | 41 / 191 | 416 |
| 4 | 2.4 / 4.1 | 3.5 / 6.0 | 12.6 / 29.0 | 856 | 37 / 178 | 421 |

The first of the three runs was disturbed, and had p99s of up to 96 ms at 30 a second and 397 ms at 7,500 for all builds alike.

### One sync

A receipt tells a damaged end from a torn one. That matters only if two replicas lose an entry that the third lacks, because a replica that has rebooted takes the
longest of its peers' logs as its floor. So an entry that all three have needs no receipt. The lasting receipts guard against two older copies, and the same holds for them.

The search in `raft/recovery` now has entries without receipts, early acknowledgements that go stale, and reboots that lose such an entry. It finds no loss beside a
second such reboot, an older copy, a fence or a blackout, and finds one at once if two early acknowledgements commit. What is given up lies outside P8: if the same entry
is damaged on all three disks, in a loss of power that comes before any of their receipts, all three take it for torn.

The deep search found a loss in the first version, with three bad disks of which only two overlapped. A follower acknowledged early, lost the entry in a reboot, and questioned the
third replica before that had it. The leader then committed on the stale acknowledgement, and the follower became verified without the entry. Voiding the acknowledgement when the
leader is questioned was not enough, because the leader may be asked last. The rule now holds only for 200 ms after an entry was made, and assumes that no machine reboots so quickly.
A rule without a clock would need a recovering replica to question both peers again under a new nonce, and let those answers raise its floor.
With the limit, that search passes its 1.3 million worlds, and without it fails. With a delayed answer as well, it was stopped after 400 s, in which it found nothing.

| Option | Verdict |
|---|---|
| Receipts after the reply, with a majority of two | Forgets a write with two damaged ends. |
| The receipt in the batch's own sync | A mere blackout can need an operator. |
| Receipts only when the third replica is late | Not built. It would save two syncs and two frames a round, which is about 1% of a saturated node. But every slow sync on one replica would then cost a timeout and two syncs on the others. |
| **Receipts at once, on a loop of their own** | Chosen. No commit is later than it was. |

An early acknowledgement is one more frame, and cost 3% at 7,500 a second. So it is now sent only where the receipts take an eighth of the interval or more.

The simulation found one mistake. Elections read the term from the log, where it now appeared two syncs before the vote counted, so a candidate with a slow disk gave up too soon.

### Direct I/O

A write and its sync took this much CPU time, in µs, over 240 of each in turn.

| | 4 KiB, appended | 4 KiB, overwritten | 64 KiB, appended | 64 KiB, overwritten |
|---|---|---|---|---|
| Buffered | 101 | 82 | 118 | 116 |
| **Direct** | 90 | 61 | 87 | 79 |
| Direct with `O_DSYNC` | 88 | 60 | 85 | 79 |

`O_DSYNC` gains nothing over a separate sync, which the tests can fail and count. Segments were already preallocated and recycled. Giving them their full size beforehand
saved another 10 µs until recycling begins, and was left out. The log also stops filling the page cache, so a restart reads it from the disk.

### The interval

The interval is 1 ms divided by the idle share to the power of 1.5, within the budget for two commits. It grows in proportion where a flush goes to more than two peers.

We guessed that a round costs half a millisecond. It costs 0.9 ms, spread evenly over TCP, Raft, the log, the scheduler and the gateway, all with cold caches. We also
took the loops' busy time for the load, but that is two thirds of the CPU time. Rows 3 and 4 therefore kept short intervals on a node that was 81% busy. The load is now the greater of the two.

At middle rates a shipment costs more than it did, and that is the price of the lower latency.

### In step

A prototype had all nodes flush on the beats of the wall clock. That needs clocks within a millisecond, and one interval for all. Instead a node flushes when another's
entries arrive in the second half of its own interval, and holds its write back for up to a quarter of it. Writes fell from 2.3 a round to 1.06.

On more nodes, at 600 shipments a second each, a shipment costs a little less than before. These are single runs of 10 to 12 s, before and after all four changes and the new measure of load.

| Nodes | µs a shipment | Publication, p50 / p99 in ms |
|---|---|---|
| 12 | 1,100 → 1,047 | 41 / 69 → 39 / 57 |
| 24 | 1,170 → 1,098 | 48 / 78 → 34 / 52 |

## Cheaper rounds

These are shares of one node's profile, at 6,000 a second with the interval fixed at 5 ms. Each is one pair of runs on a busy machine.

| Change | Gain by itself |
|---|---|
| The sender writes a frame itself if none is ahead of it (`c245ede7`) | TCP, the mesh, the loops and the scheduler fell from 22.6% to 19.4%, in a prototype that could block. |
| A bare commit index is dropped when a batch is about to follow (`eb61ea1c`) | 16 Raft messages a round became 9, and Raft fell from 8.6% to 7.0%. |
| Frames are sent without a copy, and large ones received in one piece (`86afac9c`) | Too small to measure. All copying of frames and entries was 4 µs a shipment. |

## The tail

A collection holds a core for about 25 ms every 2 s at 11,000 a second. Marking is a third of that. The rest is Go's background sweeper, which takes any idle thread for a
spare core, and has no setting. We tried these at 9,500 a second and about 80% busy (`8a4c72c9`), five builds at a time for 22 s. The figures are a publication's p99 in ms. One
run of the first group, in which the host stalled and all builds refused a fifth of the starts or more, is left out.

| Change | With it | Unchanged, in the same runs |
|---|---|---|
| A heap headroom of 8 times what is scanned, instead of 32 | 377, 149 | 165, 132 |
| Followers always apply at low priority | 162, 139 | 165, 132 |
| Kernel time slices of 0.5 ms | 199, 156 | 165, 132 |
| Those three together | 176, 180 | 165, 132 |
| A headroom of 4 times | 616, 386, 325 | 252, 192, 149 |
| `GOMAXPROCS=2` | 192, 268, 149 | 252, 192, 149 |
| A longest interval of 8 ms | 260, 280, 159 | 252, 192, 149 |
| A longest interval of 16 ms | 327, 204, 717 | 252, 192, 149 |

None helped. We had expected a smaller heap to trade one long stall for several short ones, but it cost 2 to 10% more CPU time and had starts refused.

A profile of an overloaded cluster on that virtual machine shows what else is in the tail. First touches of memory took 6% of the cores over a minute, and up to a third of a
core in the first seconds, while the heap grew. On another machine they took under 1%. Short runs therefore overstate the tail, and it has not been removed. What is left to try is
less garbage, since sweeping is paid by the byte, and keeping the stores' arenas outside Go's heap, so that its size stops swinging.

## The commit wait

Quicker commits let a reply overtake its entry's stamp ([same-millisecond](bugs/2027-01-08-same-millisecond.md)), so an entry now waits for the end of its millisecond. Go sleeps
in `epoll` for whole milliseconds, and `BenchmarkShortWait` showed 1,120 µs for a wait of 300. A `timerfd` among the files that Go polls makes that 330 µs.

These are medians in ms, from three runs of the builds side by side on an idle cluster. The first two columns include the generator's delay of 0.6 ms.

| | Start | Publication | Ten service tasks |
|---|---|---|---|
| No wait, which gave wrong answers | 2.3, 2.1, 2.3 | 3.0, 3.0, 3.3 | 21.9, 21.9, 23.2 |
| A wait by Go's timers | 2.3, 2.3, 2.4 | 3.3, 3.2, 3.6 | 23.3, 25.1, 25.4 |
| **A wait that ends on time** | 2.4, 2.2, 2.3 | 3.3, 3.2, 3.3 | 23.0, 23.6, 23.6 |

The gain is small, because a commit on that machine mostly outlasts the millisecond. A quicker disk would gain more.

## Where this leaves the goals

At 5,000 a second, with the cores 65% busy, a publication took 13 ms at the median, and 32, 36 and 44 ms at p99. The goal was 30 ms at a higher rate. Without the generator's delay,
an idle start takes about 1.7 ms and a publication 2.7, against goals of 1.5 and 3.
