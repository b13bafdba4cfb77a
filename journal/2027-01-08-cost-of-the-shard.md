# What a shipment costs the shard

## The problem

Three one-core nodes took about 300 µs of CPU for a shipment, and the goal is 140. By a profile of all three, 117 µs were
spent in or below the shard on its leader: 35 in the store, 34 in the shard's logic, 25 in the interpreter and 24 in its
host. Write sets and checkpoints added 55, which follow from the rows that are written. A trace of one shipment whose
mailbox is on another shard showed 40 reads and 36 writes, beside the loads of its instance. The profile is flat: no function of the shard has 1% of its own.

The machine was shared and often had a load of 100. So the figures below are counts and shares of a profile, except
where they say otherwise.

## What was kept

| Change | What it gains by itself |
|---|---|
| **Bundles.** The updates and offers that one commit has for one shard are one command, with one reply. So are children's results, erasures, and the queries by which ids expire. | A shipment's two envelopes become a share of a command. Side by side on the same three cores, at 3,200 a second each: 299 → 296, 368 → 340 and 307 → 303 µs. That is less than the 10 µs that I had estimated, but bundles are small at that rate. |
| **No row for the taker of a mailbox's only message.** That row only keeps an instance from older messages, and there are none. | A message takes two rows instead of three. The third was keyed by hash, and such a row costs about 7 µs over its life on three replicas, mostly in compactions. |
| **A short row for a mailbox with one message.** The message's id and five fields that repeat others are left out. | 124 bytes become 46. |
| **A start without a business id** stores its request id once. | 38 bytes of a row that is keyed by hash. |
| **Settled rows stay in memory:** payments for models, bindings and start events. They are seldom written, so the store had them only on the disk. | 1% of the CPU of `chain`, where every entry read a payment from Pebble. |
| **A large instance stays decoded while it has a job.** | In `chain`, loads fall to 0.6% of the CPU, from 18% in an earlier build. The one paired run gained only 2%, at a low rate. |
| A family that is at rest is looked up once in a command, holds and families reuse their memory, and the confirmation of an offer decodes no row. | 4 reads and 13 of the 191 allocations in `BenchmarkShipment`. No gain in time could be told from the noise. |
| A mailbox's first consumer, a due timer and a reply use no memory of their own. | About 2 KB of the 43 KB that a shipment allocates, by the profile before. |
| **A page of a journal describes only its own events.** | That was 5 µs of the sweep of an instance. The change feed described a whole journal for each step. |

A bundle has envelopes of one kind and one process, and not all those of a pair of shards. Otherwise one process's
backlog of costly offers would share a queue in front of the log with every other's.

The first bundles were taken apart by the host. The fixed log is replayed without a host, and so showed that this is a rule of
the state machine.

## What lost

| Design | Result |
|---|---|
| **Every active instance stays decoded** (`1d8e6774`) | `BenchmarkShipment` took 87, 91, 71 and 71 µs, beside 81, 69, 57 and 54 at the same time. All replays together cost only 5 µs there, and 8 on a node. A replay runs in memory that the processor has cached, whereas a decoded instance has waited for seconds, needs memory of its own, and must be marked. A bookmark would also have depended on what was cached. |
| **Instances with long replays stay decoded while they wait for jobs or children** (`36527107`) | In `mixed`, loads fell from 6.2% to 4.3% of the CPU. Paired runs took 790 and 794 µs, against 798 and 787. |
| **Decoding in place** (`c13a9353`): one copy of each row or command, with its texts as slices of that | 12 fewer allocations of 178. Decoding took 10.1% of the shard's time instead of 10.5%, for 60,000 more generated lines. Most allocations are the nested messages. Without the copy, one kept name would pin a whole log entry. |

## What was not built

- **One row for a message.** A message is found by its name and correlation key, and by its own key. Those are two
  orders. With the message in the mailbox's row, the second would still need a row, and the variables would move into the
  table that compactions copy most.
- **The answer to an offer in its receipt.** That would save the third envelope. But the answer must stay in the outbox
  until the mailbox has logged it, so another envelope would have to say that it has.
- **A kind and one payload for commands, envelopes and results.** The shard allocates 19 KB for a shipment, and clearing
  all of that takes 2 µs. A `oneof` adds an allocation for each.
- **A smaller journal.** A shipment's has 883 bytes, of which 540 are its variables and 135 its ids. Only compression can do much.

## Where the rest goes

With these changes and those to the log and the store, a shipment took 255 µs at 7,500 a second. Of those, 99 were the
shard's: 28 in the store, 29 in its logic, 23 in the interpreter and 19 in the host. Allocation is 15 of them. About 35
belong to the one message, with its three envelopes, their confirmations, two holds and an unconfirmed wait. The store's
share is mostly misses of the processor's cache, which no smaller number of calls removes.

**The main job does not show what expiry costs,** because nothing expires within its ten minutes. With a retention of 90 s
and messages that live for 5 s, `BenchmarkShipment` took about 95 µs instead of 55. Over half of the difference is five reads
from the disk: the instance twice, its start, its message and its mailbox.
