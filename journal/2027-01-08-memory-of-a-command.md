# The memory of a command

Date: 2027-01-08
Status: current. It continues [the shard's cost](2027-01-08-cost-of-the-shard.md) and [the whole node](2027-01-08-whole-node.md).

## The problem

The goal was to halve what a shipment costs the shard, its host and the interpreter, and their garbage. **The garbage is halved,
but the time fell by only about a fifth.** The core did not get smaller either.

`BenchmarkShipment` counted 5.1 commands, 2.0 envelopes, 33 reads and 30 writes for a shipment at `7c50cb9a`. That leaves out scans, the
two reads of the view, and what a leader reads when a receipt arrives.

| Table | Reads | Writes | Reaches the followers |
|---|---|---|---|
| instance | 5.0 | 5.0 | yes |
| start, and kept ids | 2.0 | 1.0 | yes |
| timer, job and signal subscription | 0 | 8.0 | yes |
| mailbox and message | 4.6 | 5.0 | yes |
| annex and broadcast | 2.3 | 0 | |
| outbox | 4.7 | 4.0 | seldom |
| hold | 8.7 | 3.3 | seldom |
| family | 4.7 | 1.3 | seldom |
| unconfirmed wait | 1.0 | 2.0 | seldom |

A write set leaves out a row that came and went within it, so the protocol's rows mostly cost only the leader. Each use of one took
about 0.3 µs there, however small its table, because the table has left the processor's cache since the last round.

## Method

Three one-core nodes carried 7,000 shipments a second, with 10,000 residents each and without the compiler's profile. The machine was shared
and busy, and a shipment cost about 360 µs there. Times are from `perf` over 12 s, for all that runs in or below `shardhost`, which includes the
leader's rows and allocations. Each is one run, and none is a score. The rest of the profile shows how far the machine drifted.
Garbage is from heap profiles of the same load.

| | In or below the host | The rest | Allocations | Garbage |
|---|---|---|---|---|
| `7c50cb9a` | 142 µs | 219 µs | 146 | 17 KB |
| With the first three changes below | 124 µs | 219 µs | 80 to 90 | 8 to 9 KB |
| With all, and with [a request's shorter way](2027-01-08-way-of-a-request.md) | 111 µs | 211 µs | not counted | not counted |

`BenchmarkShipment`, which includes its own harness, went from 170 allocations and 22.5 KB to 121 and 14.2 KB, and then to 102 and 13.0 KB.
Its time fell by 13% and by 7% in two runs side by side, but one build varied by more than that between the runs.

## What was kept

The first three were built together (`9e766268`), and are told apart by the functions that they touch.

| Change | What it gains by itself |
|---|---|
| **A command uses the memory of the one before.** That goes for the decoded request and its variables, updates, offers, mailboxes, holds and families. The generated decoders fill whatever memory they find in a field, so no second codec is needed. | Most of the garbage, and about 11 µs. |
| **An envelope is encoded once.** The outbox's row and the variables after it are what is sent, and the leader keeps no decoded update or offer. | Sending fell from 3.5 to 2.0 µs. It also lets an envelope's memory end with its command. |
| **A result names the one envelope that its reply waits for.** The receipt then releases the reply without four reads. | Logging confirmations fell from 5.5 to under 2 µs. |
| **A family keeps its only unconfirmed wait in its own row** (`a8912d52`) | Two writes and a read of an ordered table. A wait whose mailbox is local writes nothing for it. |
| The texts of a replay share one block, and due timers, starts and confirmations reuse theirs. A bundle of empty receipts has none. | With the row above, 19 allocations. |
| The memory for a replay grows to 64 tokens, and jobs that are handed out together share a load (`07a707ba`) | In `mixed`, describing jobs fell from 19.7 to 12.4 µs an instance, while the rest of that profile fell by 11%. |
| **A job's variables are joined without being parsed,** if no document replaces a variable of another (`c8290e3d`) | In `chain`, describing jobs fell from 72 to 52 µs an instance, and taking results by 8 µs. That is 2% of its cost at 1,500 a second. |

## What went wrong

- **Searching a large document for a name with `bytes.Contains`** (`8145549b`) took 66 µs an instance in `chain`, which was more than the
  index that it replaced. I had guessed 5. Hashing the document's names once takes 7.
- **The decoder of mailboxes replaced a field that came twice, instead of merging it.** Only rows that were converted from `5c48dae` are
  like that. The test that restores its backup found the panic, and a unit test now compares such encodings.
- **The one envelope was not always all.** A migration can give a publication a second taker without changing its hold, so for some commits
  the reply could leave before that taker had the message. The tests now compare the result's claim with the rows after every commit. That showed a harmless
  case, and reading showed this one. Both are now announced (`f4862942`).

## What was not built

These gains are estimates from the profile.

- **The answer to an offer in its receipt** would save about 6 µs. If the receipt is lost, the journal must tell a repeated offer that it was taken.
  But the journal can be erased first, and the message would then reach a second instance. A watermark for each pair of shards could delay
  that erasure, but a shard's outage would then hold up deletions elsewhere, and a split would have to divide the watermarks.
- **No row for a hold with one envelope** would save about 2 µs. A repeated request would have to find that envelope in another way for each kind of request.
- **Recycling the jobs' documents** in `chain`, which are 92 KB of its 266 KB of garbage. Their last use is in the gateways.

## Where the rest goes

Of the 111 µs, 32 are in the store, 9 in encoding and decoding, 9 in allocating, 4 in Go's maps and 4 in clearing the reused memory. Those overlap a little.
No function of the shard or the interpreter has much over 1 µs of its own. Even reused memory is out of the cache at the first command of each round.

`early` cost no more CPU than `shipments`: 103 µs in or below the host, beside 213 for the rest, at 6,000 a second. Half of its job results take three commits,
so latency will set its score. In `mixed` and `chain`, the host's part is 28% and 20% of the CPU. No score was measured for any of the three.

`shard`, `process`, `engine` and `frontend` have 34,500 lines, against a goal of 30,800. A search for unreachable code and for repeats found nothing to delete.
