# Signals as inputs, and waits that collect them

## The problem

A wait that opened behind a timer, a suspension or more than 64 thrown signals missed the signals that a client sent meanwhile. The fallback broadcast let one request id deliver two contents, and touched every shard. And the barriers at which broadcasts waited had to become holds. The old design is in `55b86ba7`.

## What was chosen

The alternatives below were argued, not built.

**No fallback broadcast.** Two shards that cannot reach each other cannot agree on a content, so delivery without the name's shard excludes the 422. The pages of earlier request ids went with it.

**One hold for each slot.** A hold's parts must stay together through a split, and a fan-out spans slots. So it counts one hold for each slot in which a run is unsettled, and its result serves as the settled receipt. A delivery that ends at once costs no hold. An instance that a signal starts has its own hold, which the signal's follows by a `Settle`. That replaced the echoes after a split.

**A mark instead of a set.** The model keeps every signal that an instance has had. The engine keeps one row for each instance and name, with the latest moment that it was given. That alone [lost the older signals of a late wait](bugs/2027-01-08-late-wait-skips-older-signal.md), so the mark now has gaps. Searching the journal would need no row, but has no bound.

**One missed signal at a time.** The model queues all that a wait has missed, which could be 64 MiB for each instance in one step. The engine queues the first, with the range of the rest.

**Earlier signals only on demand.** The model sends a name's whole past with each first registration. In the engine, a late wait that counts from before the registration is pending and asks for it, so a held wait pays nothing.

**The oldest signal goes first, whatever its name.** A bound for each name would protect quiet names from a flood. But names can be used once each, and the newest signals are the ones that chains need. A flood therefore shortens the hour for all names on its shards.

**A cause remembers its place in the log.** A sandbox's clock can stand still, so time alone cannot say whether a signal came before a queued result.

## What went wrong on the way

- A fan-out's result can overtake the receipt, and then recalls the envelope. That deleted the row without releasing its hold, and the 21st request of a steady load hung.
- Instances were counted when they were given a signal, and taken off if it lapsed. After a split the count was on the other successor. They are now counted in their turn.
- Ending a hold only at a throw that is itself throttled is not enough, since one instance in a circle is throttled once in 128 throws. The hold ends after six links while the *name* is throttled.
- A signal from before a registration could sort after one that was sent later, because its converted time is rounded late. It is now kept ahead of the first that was sent.
- A suspension released the hold of a pending signal wait, although that wait opens all the same.

## What it costs

Both builds ran in turn, three times, on four cores of a machine that was busy with other work.

| Measurement | `55b86ba7` | Now |
|---|---|---|
| `bench fanout`, 100,000 subscribers on three nodes: the last delivery | 2.7, 3.2, 2.3 s | 1.3, 3.1, 2.7 s |
| `bench signals` at 1,500 a second: server CPU for each | 884, 1,007, 862 µs | 942, 966, 955 µs |
| The same: median latency | 26, 33, 26 ms | 33, 37, 40 ms |
| `BenchmarkBroadcast`, 3 subscribers, without the store's strict checks | 28, 29, 27 µs | 36, 36, 38 µs |
| The same with 20,000 | 181, 175, 176 ms | 216, 179, 213 ms |

A wide fan-out is within the noise from end to end, although a delivery costs the shard over a microsecond more. A narrow signal costs about 8 µs more, and now writes two retained rows, their two index rows and the marks.

An endless circle is now followed for all 64 links unless it is throttled. Forty at once kept up to 4,556 `Settle` envelopes waiting for one shard, where 512 may wait and the rest are repeated, at first soon and then twice a second. They are gone once the requests are acknowledged.
