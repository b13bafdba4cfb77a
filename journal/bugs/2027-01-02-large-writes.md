# One process's large writes stopped other processes' timers and signals, and exhausted memory

**How it showed.** Nine hundred instances on 20 versions each wrote 2 MB after a timer. Other processes' signals took 30 s, their timers were 18 s late, and a node used 3.2 GB.

**Cause.** While the store was backed up, all deliveries and new batches waited. The 24 batches that each version of the culprit had queued went on.

**Fix.** A `writeThrottle` learns which flows write much. They take turns, with 16 MiB on the way between them, and share 4 MiB a second while the store is backed up. No other flow waits. All versions of a process are one flow.

All deliveries of a shard are one flow, so they all waited for the disk once the subscribers of one signal wrote much (`heavy-signal-delays-others`). Beside ten other heavy processes, a signal then took 15 s to reach 2,000 light subscribers.
While that flow has to wait, it now gets *frugal* batches. Their steps pay for what they write from their process's allowance, so a heavy one is postponed to that process's own flow. A flow for each name was not built, since a name can have light and heavy subscribers alike.
`TestASignalWhoseSubscribersWriteMuchDelaysNoOtherSignal` fails without them.

**Still open.** A signal that itself copies over 1 KiB to each subscriber, and over 1 MiB in all, waits for the disk with the heavy flows. That is part of [unfit-signals-accepted](2027-01-02-unfit-signals-accepted.md).

**Test.** `TestOnlyTheProcessesThatWriteMuchWaitForTheDisk` in `internal/shardhost/timer_scheduler_test.go` fails without the fix. In the reproduction, the bystander's timers are now 0.5 s late, signals take 0.6 s, and memory peaks at 1.8 GB.

**Cost.** That remainder.

**Review.** An independent review saw the test fail without the throttle. Spread over 300 processes, the same load made a bystander 14 s late, which is many-heavy-processes.
