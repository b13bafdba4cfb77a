# Write sets for a follower that is behind

2027-01-10. This decision stands.

**The problem.** A follower that was slow or had been away ran every command that it had missed. That costs several times as much as taking the rows, so being behind made it slower.
A leader kept only the write sets of costly entries, 8 MB of them, and lost those in the election that a follower's reboot causes. A slow follower queued 8 MB itself, dropped the oldest, and never
reached the rest. Keeping the log for an absent node had been [useless for that reason](2027-01-10-long-copies.md), so 45 s away meant a copy of every store.

| Option | Result |
|---|---|
| Drop the newest write sets instead of the oldest. | [No clear gain](bugs/2027-01-09-rebooted-node-ready-late.md). |
| Keep the leader's checkpoint files, and have the follower ingest them. | Not built. It would cost the least, but the follower must first be exactly at a checkpoint of the leader's, and its local tables differ. |
| Put the write sets in the Raft log. | Not built. Each would be synced, and read at every start. |
| **Keep them in a queue for each follower, whose middle is in files, and send them as they are applied.** | See below. |

The queue replaces the rule for costly entries, and the dropping of the log in favour of a snapshot. Each write set is still sent at most once, so a lagging follower causes no further traffic.
A write set that is too large for a healthy follower is kept too, if it saves 50 ns a byte. The test of a reboot under heavy load needed that.

**The pace.** A follower is sent only as much of an old log, and of kept write sets, as it has lately acknowledged in about four ticks. With 60 MB of log, a link of 2 MiB/s and a second node dead,
24 starts took 12 to 26 s without a pace, 5.7 to 10.9 s with it, and 1.0 to 8.4 s if no log was kept, over 12 seeds. The test first allowed a guessed 10 s, and now 15 s.

**What it gains.** These are single runs of three one-core nodes on a busy machine.

| Away | Shipments a second | Stores | Ready after | Copies | Starts refused meanwhile | p99 meanwhile |
|---|---|---|---|---|---|---|
| 45 s, `a46fcb10` | 6,500 | 2.0 GB | 28 s | all | 6% | 572 ms |
| 45 s | 6,000 | 1.3 GB | 15 s | none | none | 110 ms |
| 10 minutes | 1,500 | 1.0 GB | 32 s | none | none | 143 ms |

The first row is from another day's machine. While the node was away, 2% and 0.5% of the starts were refused, with other work on the same cores.
Keeping is not the cause: with a node dead at 7,000 a second, a shipment cost 179 and 202 µs with it, and 186 and 204 µs with `--test-keep-log-for 1ms`. Only the last of those runs had refusals.
A replacement with a copy four times slower and 16 MiB of spare log made one copy of each shard, in 319 s, and its senders kept 1.2 GB of log.

**Wrong guesses.**

- We dropped the write sets before the start of the leader's log. But the log is released as soon as the follower has stored it, long before it is applied.
- Write sets that were sent just after a follower died counted against its window for good. It then ran two entries in each timeout.
- We paced a follower that is short of CPU time by its acknowledgements, which then came seconds apart. It got one write set a round, waited in vain, and ran 150 entries in 20 s. One that is held up for over half of its time now gets the full window.
- A node with a store of 175 MB that was killed for 5 s raced two copies against its own log since its checkpoint. While write sets are coming, it now bears two checkpoint intervals more.
- Bulky write sets ended as soon as the queue had been sent, with the follower still 2 s behind, where it stayed. `TestANodeThatRebootsUnderSteadyHeavyLoadIsSoonReady` showed that once no copy raced. They now go on until it is level.
- The first pace for the log went by each follower's last acknowledgement, of which a new leader has none. It sent 8 MB in its first tick, and lost its quorum.

`TestAFollowerDoesNotExtendARowThatDiffersFromItsLeaders` failed, because it relied on a stopped follower missing a write set, which now mends the planted row. It damages the row after that write set instead.

**What is left.**

- The write sets are with the leader alone. If the lead passes while a node is away, it runs the entries up to then, or copies the store if that is four times quicker.
- After a restart, a node still runs its own log from its last checkpoint.
- For a small store and a long absence, a copy would be quicker than the write sets, but it costs the other nodes more.
- The other nodes restart more slowly while they keep a long log. We have not measured that.
- A kill, a pause, a reboot and a rolling restart at 6,000 a second passed the audit of 1.1 million shipments. But their p99 was 0.3 to 3 s, and 1 to 5% of the starts were refused, including calls to the node
  that had gone. That generator did not steer, and the cores were shared. The aim of 150 ms and 0.1% is not shown. [With steering](runs/2027-01-10-faults-with-steering.md), a pause and a rolling restart still miss it.

## Resuming a copy

The receiver ends its file and notes its place every 5 s. The sender holds its checkpoint for as long as it keeps the log, and seeks to the receiver's last key.
On real nodes under load, all three shards resumed after a reboot in the middle of their copies. A copy still begins again if its sender restarts.
Going on from a later checkpoint would need write sets that can be applied twice, and those that extend a row cannot.
