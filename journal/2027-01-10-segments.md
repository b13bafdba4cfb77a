# Ended instances in segments

Date: 2027-01-10
Status: current. It continues [the season](2027-01-10-season.md) and [the cost of storage](2027-01-08-cost-of-storage.md).

## The problem

In a season, six of seven instances have ended. Their rows lay among the live ones, with the fast compression that live rows need. Expiry read each
at a random place, as did the trimming of the change log and every question about a kept id. The goals were 600 bytes for an ended shipment, a
replacement whose time grows only with live instances, a level cost and disk, and no slower main job.

## The design

A segment is one row of the store: about 16 KB of ended journals in one Zstandard frame, numbered by time. Each of its instances gets a *locator*, a row of
about ten bytes that names the segment and the time of the end. The locator is the truth, and an entry without one is garbage. The code is in
`shard/instances/segments.go`, and the format in `storage/segment`. An instance that ends within 30 s keeps its row, as does one whose journal has chunks.

A study had proposed files beside the store. Each of snapshots, forks, digests, the scrub, full backups, incremental points and the check of a backup would then
need a second way. As rows, segments get all of those as they are.

| event | what happens |
|---|---|
| failover | The list of instances for the next segment is in the meta row. A segment is made in a commit, so a follower gets it in a write set or makes the same bytes itself. |
| power cut | The segment, its locators and the deletion of the old rows are one commit. A checkpoint has all of them or none, and the log replays the rest. |
| split | Locators go with their instances. Both successors get every segment, and a sweep drops the other's entries, in order and without reading a locator. Until it has passed, a successor and its backups still hold entries that the other may have erased. |
| merge | It is not built. Locators cannot collide. Two segments with one number are joined by writing one after the other, which a test shows. The counter takes the larger value, and the lists are joined. |
| restore | Segments are rows of the backup. Its check unpacks them and folds each journal. |
| upgrade | The sweep that visits each instance of an earlier format puts the ended ones on the list. Until then they are read where they are. |
| erasure | The locator goes, and the same commit writes the segment without that entry. The meter is charged as the erasure runs, so one entry cannot rewrite thousands. |
| changed retention | Segments know nothing of it. Each instance keeps its own sweep, and the segment goes with its last locator. One that has lost only some is rewritten by a sweep, within a 32nd of the retention or 20 s. That also serves children whom a parent keeps, and would serve a retention for each process. |
| tenant | Tenants share segments, as they shared blocks. Every read finds one row by its key, and is judged as before. |
| a new release of the library | Replicas are compared by their bytes. A test pins the encoder's output, with and without its assembly code, and whatever it has packed before. |

`TestEndedInstancesOutlastFaultsSplitsAndARestore` puts all but the merge, the upgrade and the library into the simulation, which runs only one build.
`FuzzEndedInstancesAnswerAlikeFromSegments` compares shards with a model. The upgrade has a test of the shard, and the stored data of the earlier releases.

The key of an expired message's id is now a hash of 12 bytes instead of about 90 bytes of text. It was stored twice, in its row and in its sweep.

## The alternatives

The simplest one keys each row by the time of its end, lets Pebble compress that table with Zstandard in blocks of 16 KB, and deletes it in ranges. It has a locator too, but no list,
no garbage and nothing to do at a split. It is the commit "Try the rows keyed by their end again, with Zstandard throughout".

`BenchmarkEndedShipment` in `shard` carries 60,000 shipments with the real benchmark's ids and variables, and copies the stores as a replacement does. Its sizes are
of that copy, so they have no garbage, and they leave out the view. The times are the range of two to five runs on a shared Xeon with a load near 100.

| | bytes with its message | bytes once only the message's id is left | µs to copy it | µs to read a random one |
|---|---|---|---|---|
| before | 1,092 | 1,026 | 11 to 14 | 20 |
| hashed ids alone | 1,092 | 900 | 11 to 14 | 22 to 29 |
| segments alone | 964 | 899 | 7 to 10 | 45 to 47 |
| rows keyed by their end, and hashed ids | 1,035 | 843 | 12 to 13 | 39 to 54 |
| **segments and hashed ids** | **964** | **772** | **5 to 7** | 40 to 64 |

One node on one core, with 256 MiB, then ran `bench season --wait 10s --residents 30000 --rate 1200`. The figures are of generations 10 to 19. Each of the two pairs ran side by side, with the cores swapped, and the
alternative ran by itself, so its times compare less well. All three have the season's point reads and paced sweeps.

| | µs a shipment | worst p99 of a generation, ms | stores, MiB | KB written a shipment | starts refused |
|---|---|---|---|---|---|
| before | 527, 527 | 266, 451 | 232 to 476, 238 to 480 | 7.2, 7.0 | 0, 1,417 |
| rows keyed by their end, and hashed ids | 567 | 291 | 207 to 394 | 8.2 | 0 |
| **segments and hashed ids** | **507, 488** | **106, 129** | **123 to 184, 116 to 266** | 9.0, 8.6 | 0, 0 |

Segments were kept. They are packed once, by the leader, and travel packed, whereas every replica and every copy compresses the alternative's rows again. The stores are smaller than the packing explains. Level 0 stayed shallower, so the likely cause is
that the tombstones of packed rows and of segments come in runs which the reclaimer compacts at once. That would also be why a quarter more is written.

The journal of a shipment has 984 bytes, of which about 425 are random. This is what one takes when its neighbours are compressed with it:

| piece | S2, which is about what the store does | S2 and Huffman codes | Zstandard's fastest level | µs to unpack that piece |
|---|---|---|---|---|
| 8 KB | 684 | 590 | 554 | 16 |
| 16 KB | 660 | 564 | **531** | 21 |
| 32 KB | 651 | 554 | 517 | 46 |

Zstandard takes 5.5 µs a shipment in a loop, and S2 with Huffman codes 3.5. But S2's output depends on the processor.

The main job makes no segment. Three nodes at 4,000 a second, in alternating runs of 20 s, took 377, 414 and 331 µs before, and 389, 392 and 383 now. That machine cannot show a
difference of less than a tenth. In a profile, the hash is 0.1%, and the only other new function 0.6%, which includes a read that was made before too.

`millrace verify --nodes 3 --duration 70s` (seed 1972822721) held all promises on a build that packs instances of any age, through a kill, two wipes, a join and a jump of a clock. Nothing expired in it.

## What failed, and wrong guesses

- **Packing every instance.** On real nodes the encoder took 17 µs a shipment, probably because its table of 256 KB has left the processor's cache between two segments. That and the locators were 5.6% of the main job. A brief instance's row
  is written once and expires in order anyway, so it now stays. Packing it later, when the node is idle, would cost a read and a second compaction for 13% of its bytes.
- **That journals were the cost of expiry.** In a profile of three nodes that had collapsed under real waits, deleting them took 2% and trimming the change log 29%. It read an instance's row for every change; see [the season](2027-01-10-season.md).
- **Deleting a start's row without reading it** was designed and not built. It would save one read, but a sweep that ran twice, as after a merge, could then delete a later start.
- **A table of ids for each day** was not built either. By calculation, asking eight filters at every start costs as much as the one tombstone that it saves.

## What is missed, and what it costs

- **600 bytes.** The journal and its locator take about 545. The other 230 are the start's row, the message's id, the change log and the sweeps, which are small rows with random keys and fingerprints.
- **A replacement still grows with history,** at about half the time for each ended shipment. Three copies of history need that copy at some time. To serve before it, or to leave segments to a bucket,
  no entry may depend on a segment. Expiry, erasure and the repeats of requests read them now. The leader would have to log the row first, as it does with a model, and an expiry would then wait for the bucket.
- **Expiry is not nearly free.** It is still about a fifth of the node above, against over a quarter before. The largest parts are loading the journal twice, once to read ahead, and scanning its annex. The questions about kept ids remain, though the locator answers them.
- **Going through history by age is slower** where instances end in another order than they began, since each may be in another segment. That is a search among ended instances, and the recount of statistics after a split or an erasure. It was not measured beyond the random read above.
- **An erasure writes its segment again,** which is about 9 KB of shipments, once for all that one entry erases there. The old copy stays until a compaction, so erasing scattered instances first takes some space.
- **Journals of over 4 KB are not packed.** Their chunks would have to be entries too.

A retention for each process was not built. It needs only another due time for an instance's sweep, and the same in `KeptUntil`, for which a locator would need the definition. The change log's lifetime would have to be decided too.
