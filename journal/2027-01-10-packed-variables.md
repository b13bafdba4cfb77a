# Large variables are packed once

Real users have ten tasks, 11 KB of variables, slow workers, and Zeebe's gRPC or REST. A profile of `bench chain` showed
what they paid for: REST checked every job's stored variables again as JSON, and the 11 KB were copied, checksummed and
written at every hop, once for the start and again for each job. Copying alone was an eighth of a node's time.

## The design

The receiving node compresses each value of 512 bytes or more that shrinks by a quarter, in a start or a job's result of
over 4 KiB. It does so before the log, because two builds of a compressor need not agree and replicas must.

Some 200 places read variables as bytes, and a wrong variable is a wrong answer. An earlier prototype let a marked value
travel inside ordinary documents, so that each of those places had to know of it. Here a packed document has its own
type, whose bytes are hidden, and a reader that does not ask for it gets JSON:

- A command has it in a field of its own. The shard unpacks it once, and the step decides everything by the JSON.
- The event that records the document is stored packed, always in a chunk. Whoever reads chunks for a journal, the feed,
  an export or a history gets the steps byte for byte as they would have been.
- Only a load keeps it packed, in the layers of the instance's own scope. A job is packed only if its poll accepts that.
  REST and Zeebe's gateway unpack into the reply, and the Go client unpacks for itself.

Limits, the charges for steps and loads, and the size of a poll count the unpacked length. Queues and the log count the
bytes that they hold. The random models run each input on a second replica that gets it packed, and compare steps, work,
events, jobs and snapshots.

Snapshots are not packed. So an instance with over 64 KiB, or with more than 16 writes, hands out plain jobs, and gains only
in the log and the journal. Messages and signals are not packed either.

## What each change gains

The change and its control ran at the same time on the same three cores, for 14 s at 200 to 450 instances a second, with a
fixed batch interval and without a compiler profile. The machine was overloaded, and at such rates fixed costs dilute a
gain. Each figure is one pair's saving in CPU time. Every journal was checked, and none was wrong.

| Change | Workload | Gain in % |
|---|---|---|
| REST sends stored variables unchecked | `chain`, REST | 11, 4, 9 |
| Packing with S2, which was replaced | `chain`, Zeebe | 6 |
| Packing with LZ4 | `chain`, Zeebe | 20, 13, 12; writes fall from 57 to 38 KB |
| | the same with `--work-time 1s` | 20, 14, 19 |
| | `chain`, the stream | 19, 17, 13 |
| | `chain`, Zeebe, 300 KB | 15 |
| | `shipments`, Zeebe, which has nothing to pack | −3, 0, −1 |
| No snapshot for packed values below 64 KiB | `chain`, Zeebe, 40 KB | 21, 23; all packing gains 26, 27 there |
| A tighter check and hash, one read of a large body, hashed names in a join, and unpacking straight into gRPC's message; measured only together | `chain`, REST; Zeebe | 3, 2, 1; 3, 1, 5 |
| Jobs described at their commit, which lost | `shipments`; `chain` | 1, 1, −2; 3, 2, −1 |

**The compressor.** With S2, unpacking was the largest entry of the profile, since each job unpacks. On 300 different orders:

| | Bytes of 11,000 | Packing | Unpacking |
|---|---|---|---|
| S2 | 3,180 | 15 µs | 6.3 µs |
| S2, better | 3,000 | 23 µs | 5.9 µs |
| MinLZ | 2,880 | 16 µs | 7.3 µs |
| LZ4 | 3,060 | 18 µs | 3.4 µs |

A cache of unpacked values was not built. It would save at most 3%, and workers that take seconds would miss it.

**Jobs described at their commit** are in the commit "Describe a job when its step is committed". An estimate had said 4%.
But describing jobs was 0.7% of `shipments` and 3.0% of `chain`, and became 0.5% and 2.4%. The work only moves, because an
instance with a new job is cached or quick to replay.

**Calls in batches were not prototyped.** They were to be kept only for 8% with 48 shards. The router, the frontend, the
flows, the serving of calls and the whole mesh together are 12% of `shipments` and 9% of `chain`, which includes Raft's
frames. With 48 shards a round has about one call for each shard and flow, so there would be little to batch. That is an
argument and no measurement.

## Against the release

Three one-core nodes on a quiet EPYC machine were offered each goal's rate for 20 s, three times in turn with a46fcb10.
Both builds were profile-guided, by the release's profile. The new one has all other changes of this version too. These
runs are too short to be scores. Nothing was wrong in any.

| Workload | Offered | a46fcb10: taken; µs each | Now: taken; µs each | Now: p99 in ms |
|---|---|---|---|---|
| `chain`, the stream | 3,900 | 1,700 to 3,100; 1,672, 1,255, 926 | all; 643, 652, 639 | 75, 78, 72 |
| `chain`, Zeebe | 2,850 | 1,770 to 2,310; 1,596, 1,511, 1,267 | all; 939, 937, 905 | 174, 117, 125 |
| `chain`, REST | 2,400 | 1,010 to 1,580; 2,798, 2,235, 1,819 | 2,070 to 2,260; 1,262, 1,352, 1,326 | 189, 277, 184 |
| `shipments`, the stream | 10,800 | 10,560 to all; 242, 251, 247 | 10,520 to all; 262, 257, 246 | 385, 424, 254 |
| `shipments`, Zeebe | 8,700 | 8,130 to 8,360; 342, 341, 349 | 7,640 to 7,940; 379, 364, 365 | 404, 486, 403 |
| `shipments`, REST | 6,600 | 6,090 to all; 429, 433, 456 | 5,750 to 6,220; 487, 453, 459 | 573, 477, 485 |

The release was overloaded in `chain`, which makes it dearer than at its own limit. Its first runs also waited for the host.

Only `chain` on the stream keeps its goal, of 1,300 a core. Through Zeebe the rate is carried but the p99 is missed, and REST
carries about 720 of 800. **All three goals for `shipments` are missed, and it has become 4 to 7% dearer.** The cause of that
is not established. Packing may be 1 or 2% of it, though no part of a profile shows that, and the compiler's profile is stale for all new code.

No one thing is left to remove. These are shares of `perf` profiles at lower rates, in %:

| | `chain`, Zeebe | `chain`, REST | `shipments`, REST, one node |
|---|---|---|---|
| Clients' sockets, mostly the kernel | 6 | 14 | 20 |
| Gateway and frontend | 18 | 18 | 28 |
| Checking, hashing, packing and unpacking | 14 | 12 | 3 |
| Router, mesh, Raft and TCP | 21 | 19 | 6 |
| Applying, reads and leases | 18 | 13 | 32 |
| Log, write sets, views and checkpoints | 11 | 9 | 5 |
| Collector and scheduler | 13 | 14 | 6 |

In `shipments` through REST, sending the answers takes 13%, and Go's parsing and matching of paths 2%. REST still checks a request's variables twice, for about 2% of `chain`.
