# Write sets refer to their own entries

Date: 2027-01-10
Status: current. It extends [followers](followers.md).

## Problem

A shipment is to send 14 KB on 400 nodes, and its write sets alone took 5 to 6. [S2 had been removed](2027-01-08-cost-of-storage.md) from them, because it cost more CPU time than the bytes did.

## Where the bytes are

These are the bytes that one follower got for a shipment, counted in 101 write sets from three nodes at 4,500 a second. The entries that they replaced had 1,285.

| | Rows | Bytes | Mostly |
|---|---|---|---|
| A new instance | 1.0 | 712 | The variables and ids of its start |
| Later steps of its journal | 3.1 | 382 | The message's variables and ids |
| The message | 1.0 | 242 | The same again |
| Its mailbox; its business id | 2.0; 1.0 | 211; 99 | Names and ids |
| Timers; signal subscriptions | 3.9; 2.0 | 146; 104 | Keys that differ from the last in a few bytes |
| Changes, envelopes, sweeps and the rest | 2.2 | 162 | |
| The index delta | | 173 | The same few shapes |
| **Total** | | **2,231** | |

No row is rewritten whole that could be extended. Half of the bytes are in the entries already, and a follower uses a write set only in place of those very entries.

## The options

Each ran on those write sets, outside a node. Times are µs for a shipment.

| Option | Bytes | The leader | Each follower |
|---|---|---|---|
| A copy | 2,231 | 0.2 | 0.2 |
| S2 | 1,239 | 3.0 | 1.0 |
| Repeats of the entries, at every position | 1,101 | 7.4 | 0.8 |
| The same, with every fifth indexed and every third looked up | 1,187 | 2.6 | 0.6 |
| The same, with every 16th and every 15th | 1,787 | 1.2 | 0.5 |
| Repeats of the entries and of the write set itself, at every position | 601 | 6.3 | 1.3 |
| **The same, with every fifth and every third** | **700 to 730** | **3.4** | **0.7** |
| The same, with every seventh and every fourth | 805 | 3.1 | 0.8 |

The libraries take dictionaries of 64 KiB at most, so this is our own code, in `platform/lz`. A checksum of the unpacked bytes shows that a follower's entries were the leader's. If it fails, the follower runs the commands, and a test panics.

What gained nothing:

- **A search without branches,** which looks up 16 or 32 positions at once, was a quarter slower. The cost is instructions, not mispredictions as we had guessed.
- **xxHash in place of CRC-32C** made no difference.
- **Joining the entries into one dictionary** (`Compress write sets against their own entries`) cost the followers of `chain` 8 µs more than leaving them where they are. For shipments it made no difference,
  since reading an entry that has left the cache costs the same either way.
- **S2 on the entries** would take them from 1,285 bytes to 962, for about the CPU time that it took on write sets. It was not built. Raft adds only 2% to its entries under load, and half of those are random variables, so Raft's bytes are as they were.

## The result

With every write set packed, three one-core nodes counted these bytes, at 6,000 shipments and 1,200 instances of `chain` a second.

| KB | Write sets before | After | All frames before | After |
|---|---|---|---|---|
| A shipment | 4.67 | **1.52** | 8.57 | **5.41** |
| `chain` | 24.3 | **2.6** | 58.2 | **36.4** |

**It is not free on one machine.** We had expected TCP to give back 2 ns a byte, and on loopback it gives 1. By the profiles, a shipment pays 10 to 12 µs of about 315 for packing and unpacking, and gets 3 to 5 back.
Each pair below ran at the same time on the same cores, while the machine's load was about 100. All answers were right.

| µs of CPU time | Plain | Always packed |
|---|---|---|
| A shipment, at 3,000 a second each | 429, 440, 421 | 432, 445, 424 |
| The same on a later build, whose packing side also [spares a copy in the log](2027-01-10-one-log-for-all-lanes.md#the-cost-with-one-lane) | 432, 459, 426 | 440, 464, 431 |
| `chain` on that build, at 550 a second each; the second pair was overloaded | 1,764, 1,910, 1,786 | 1,777, 1,950, 1,778 |

That is 0.7 to 1.9% of a shipment, and would come off the score. **So a leader packs only while 30% of its time is spare,** which it reads from its batch interval. These are single runs.

| Shipments a second | 3,000 | 6,000 | 7,500 | 9,000 |
|---|---|---|---|---|
| KB of write sets, with a limit of 12 ms, or a fifth spare | 1.45 | | 2.05 | 2.35 |
| With 6 ms, which was kept | 1.98 | 3.66 | | 4.51 |

The score lies a little above the last column, so 12 ms still charged it. Time that neighbours take counts as load, and there was much of that.
The price of this rule is that **a node near its limit sends as much as before,** so a network must be sized as before.

Between separate machines a kilobyte [cost 2 to 6 µs](2027-01-10-lanes-and-labels.md), so there the 3.2 KB should about pay for the packing, or more. That is not measured. If it holds, raise `tooBusyToPack`.
Packing only for peers on other machines would have been simpler, but it would make a benchmark on one machine unlike any real cluster. The figures for `chain` are from before large variables were packed.
