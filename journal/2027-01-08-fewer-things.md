# Doing fewer things for a shipment

Date: 2027-01-08
Status: current. It continues [the shard's cost](2027-01-08-cost-of-the-shard.md) and [the memory of a command](2027-01-08-memory-of-a-command.md).

## The problem

The shard's code had been tuned twice, so the aim was to remove whole envelopes and rows. **Nearly all of that lost, and a shipment became about 0.5% cheaper,** where the goal needs 30%.
The core grew by about 30 lines, and its host lost 31.

| For a shipment on three shards, in `BenchmarkShipment` | Before | Now | Without the third envelope too |
|---|---|---|---|
| Commands | 5.1 | 5.1 | 4.5 |
| Envelopes | 2.0 | 2.0 | 1.3 |
| Rows written | 28.0 | 27.4 | 26.0 |
| Reads that find nothing | 18 | 14 | 14 |

A third of the mailboxes are local there. In a large cluster none is, and each envelope is a call of its own. Nothing here was measured on one.

## Method

Two clusters of three nodes ran at the same time on the same three cores, for 19 s, with 3,000 residents a node and without the compiler's profile. Each carried 2,000 or 2,800 shipments a second.
The machine was shared, and rounds weigh much at such a rate, so a shipment cost 480 to 810 µs. Only the difference within a pair means anything. Two pairs in which both clusters
refused starts are left out. *The host* is all that `perf` found in or below `shardhost`. The builds of a benchmark ran at the same time on the same cores too.

## The answer to an offer in its receipt

A wait that took a message sent an update to say so. We had twice declined to put that into the offer's receipt. If the receipt is lost and the instance erased, nothing remembers that the message was taken.

| Option | Verdict |
|---|---|
| A watermark for each pair of shards, which erasures wait for | One shard's outage would hold up deletions on the others. |
| An envelope when the journal is deleted, unless a watermark covers it | It looks safe, but needs a table, a rule for splits and a scan of the outbox. It was not built. |
| **Remember only the other outcome** (`1688bc53`) | Built, and taken back (`60f66ca8`). |

A wait that closes *without* taking its offer still sends an update, and that stays in the outbox until the mailbox has logged it. So if an offer is still open, and finds neither its wait nor such
an update, it was taken. This is the presumed commit of two-phase protocols, and it stores nothing. It has two exceptions.

- **A repeated opening** can queue a wait again whose closing the mailbox has forgotten. The mailbox already had one number by which it suspects those. Only a subscription that is above suspicion is *fresh*, and
  only its offers are answered by a receipt.
- **An accepted loss or an order to set something aside** can drop a wait or its closing. Nothing is presumed of earlier waits then, and the journal decides. If that has been deleted too, the message counts as not taken.
  So that this look-up is bounded, an instance whose journal has outgrown its row still sends the update.

So does one whose run is not settled yet. The mailbox's leader keeps that receipt back, and the run could be waiting for the same mailbox.

**The first form was wrong on paper.** It had the instance's shard presume. But the review of a subscription, or an old copy of another offer, also finds the wait gone, and its answer would have passed
a taken message on. The answer now says only that the wait is gone, and the mailbox draws the conclusion.

**The second exception is why it lost.** I had taken it for a part of the loss that an operator accepts. A review showed with a test that a message then reaches a second instance, although its delivery was not
among the lost writes. Evidence that is kept for any fixed time only narrows that, so it needs the watermark after all. A gain of 1.2% is worth neither a wrong answer nor that mechanism, on top of these 120 lines.

One part stayed. The same number now decides whether a [shortcut](2027-01-08-three-crossings.md) is safe, in place of two maps in the leader's memory.

**The new timing showed two older gaps.** In 2 of 1,500 seeds of the comparison with a plain engine, a resumed instance gave a message to one item of a multi-instance ahead of an earlier request in its backlog.
The contract allows that, but the offer now waits (`db66dba0`). And the model in one random test did not know that refusals keep a line alive, since none of its rounds depends on that with three envelopes.

## Each change

| Change | Verdict | What it gains by itself |
|---|---|---|
| **The answer in the receipt** (`1688bc53`) | lost | 487 → 482, 711 → 703 and 803 → 792 µs. The host took 1 to 4% less, and `BenchmarkShipment` 2%. Commands had 1,183 B instead of 1,273. |
| **No read of a hold that is known to have no row,** and no row for that of a local envelope (`e9b83f31`) | kept | Five reads and 0.7 writes, which are 0.5 to 2% of `BenchmarkShipment` in three pairs. |
| **One row for a message** (`8ca6d5ec`), which lies in its mailbox's row | lost | Before any merge, 780 → 760 and 776 → 774 µs. But those rows are keyed by hash. Over two million shipments of the store's benchmark, with its rows changed to match, **each replica** took 28.6 µs instead of 25.9, and compacted 983 B instead of 306. That is one pair, which ended with 6 sublevels against 9. Reading a status would also have to search a slot. |
| **Every active instance stays decoded** (the same commit) | lost | 705 → 724 and 765 → 788 µs. Loads fell by 2 µs, but the host took 11% more and collections twice as long. |
| **Recycled documents of jobs** (the same commit) | lost | In `chain`, 1,687 → 1,650 and 2,133 → 2,114 µs, at 800 and 600 a second. Only collections gained. Workers that are not on the stream would pay for larger buffers. |
| **Zstandard for all rows that have stopped changing** (`90acc902`) | not kept | Two single nodes ran side by side at 4,500 a second for 80 s, twice. Their files took **0.87 KB** for a shipment instead of 1.10, which meets that goal. But one replica took 168 → 173 and 162 → 168 µs, and compressing went from 1.5 to 11 µs in the profile. That was with the C library, which releases do not use, and before any merge. |
| **The reused memory of a command,** which was [built before](2027-01-08-memory-of-a-command.md) | kept | With `reuse.Values` made to allocate, a shipment took 678 and 807 µs instead of 676 and 787. The host took 5 to 6% more. |

We had estimated 3% for the receipt and 5% for the jobs' documents, and each gave less than half of that.

## What was not built

These are shares of three profiles without the third envelope, in which the host had 28%. Each is the most that removing the whole of it could save.

| What | Share of a node | Why it stays |
|---|---|---|
| Replays | 2.2% | Keeping instances decoded costs more. |
| Rows of the outbox, and logged confirmations | 1.8% | A wait's opening and an offer must both survive a failover. |
| The index and statistics, on all replicas | 1.6% | A follower must be able to answer as soon as it leads. |
| Rows of timers, signal subscriptions and jobs | 1.2, 0.9 and 0.7% | Without them, a new leader or a signal would have to read every instance. They are also a part of the write sets' 3.0%. |
| Rows of families | 0.8% | The row is what makes a later input wait for a mailbox. |
| Holds | 0.7% | Without a row, each kind of request needs its own way for a repeat to find its envelope. |

Together that is a tenth of a node, so no further removal within the shard can reach the goal.

**The third commit of a job's result in `early` cannot go.** The result opens a wait, the mailbox offers its message, and the instance takes it. Each of those follows from the one before, on alternating shards, and the
contract holds the reply until buffered messages have had their effect.

**`chain` has no large part either.** In one profile at 1,500 a second, joining the jobs' documents took 2.9%, checking that they can be joined 2.2%, the three copies in the gateway 3.3%, and the socket's writes 5.9%.
Its goal needs 20% less in all.
