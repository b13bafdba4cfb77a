# Finding damage and differences before a request does

Date: 2027-01-01
Status: current

## The problem

An hour of `verify` (seed 1639923477) ended without a verdict. A node had come back with a damaged file and said that it was ready, because
no request had read that block. Then another disk of the shard was wiped. Separately, reading the code showed that followers wrote
their leader's rows unchecked, and that only the simulation ever compared replicas.

## Scrubbing

Each node verifies the checksums of all its tables, manifests and log segments, at start-up and then repeatedly (`replica/scrub.go`).

**Files, not rows.** An iterator over the rows would be answered from the block cache, evict what requests need, and miss filters and
manifests. The scrub opens each file by name. Both kinds of file can be replaced while they are read, so a fault counts only if the file is still
live afterwards. The scrub reads through the page cache, so it sees a bad sector only once that page has been evicted. Direct I/O was not tried.

**What readiness waits for.** These were weighed on paper:

- Nothing. That is the failure above, with a shorter window.
- The whole pass. A node with 100 GB would not be ready for minutes, and a restart is promised in 10 s.
- The pass, for at most 6 s after the start. This won. `millrace_replica_verified` tells an operator when a larger node has finished.

With 1.5 GB of stores in the page cache and one core, a restart was ready in 2.2 to 2.8 s, against 0.6 s without scrubbing. With four
bytes overwritten in a table of a 500 MB store, the damage was found 1.7 s after the start, and the node was ready, rebuilt, after 10 s. A cold disk was not measured.

**A damaged log segment** used to be found at the next start, which then set the whole log aside. A running node can do better: it begins a
new segment, checkpoints its stores, and deletes the segments up to the damaged one. Nothing is lost, since each segment restates the terms and votes.

**A wrong guess.** The first version read at 32 MiB/s, on the guess that verifying runs at a gigabyte a second. Under load it ran at about 400 MB/s, and
one pass was 2.2% of a 90 s profile of the main job. Routine passes now read 4 MiB/s.

## Comparing

The protocol is described in `replica/compare.go`. These were weighed on paper:

- **A running hash of the whole store,** updated at each write, would cover everything at once. But it needs the old value of each row that is replaced,
  which is a disk read, and it vouches for what was written rather than for what is there now.
- **The existing `Digest`** copies all the rows in memory, up to 80 MB a replica, and then reads the whole store.
- **Digests of spans at an entry of the log** won. The log supplies the common position, and the work for each span is small.

Each replica judges only itself, from everybody's digests, so a leader can be outvoted. When two differ and the third is down, the shard goes on and
pages: stopping would make a suspicion into an outage, and the third settles it when it returns. When all three differ it stops.

**Patches.** A row that a patch extends carries a checksum of its result. A follower that gets another result does not know who is wrong. It reopens its store
at the last checkpoint, runs the commands itself, and asks for that key to be compared. Checking the whole patch before writing any of it would spare the reopening, but a key
may occur twice in a patch, and the common case would pay for the rare one.

A checksum cannot catch a leader that reads a wrong row from its disk and sends it whole: the followers would copy it, and all three would agree. So for
one patch in 200 both followers run the commands and check the patch against their own rows. That finds a leader which keeps going wrong. It will usually miss a single wrong row.

**What went wrong on the way.**

- A comparison's entry at first made the leader drop its pending patch, as other entries without commands do. The test that followers take patches for over 90% of their entries fell to 86%.
  The leader now sends the patch first. The test failed once more, at 88%, because the scripts had been given four times production's audits and seven times its comparisons. Scripts now run at production's rates, and the random seeds at the higher ones.
- 512 KiB/s for each replica was too dear. Hashing small rows through Pebble's iterator runs at roughly 130 MB/s, judging by the paced times. An idle node with 1.5 GB used 3.9% of a core in the minute after a restart, against 2.2% with all of this switched off. The rate is now 128 KiB/s.
- One cursor for the whole store would never have passed the table of instances, which grows at its end by megabytes a second under full load. Tables now take turns (`store/sweep.go`).

## What it costs

`bench shipments` ran for two minutes on 3 nodes of one core each, on a machine that was busy with other work. "Off" is the same build with scrubs, comparisons,
audits and the patches' hashing switched off.

| run | on | off |
|---|---|---|
| both clusters at once on the same cores, 1,800 a second and 60,000 residents a node each: CPU a shipment | 730 µs | 726 µs |
| one after the other, 3,600 a second and 200,000 residents a node: CPU a shipment | 478 µs | 434 µs |
| the same runs: applying entries, as a share of the profile | 27.5% | 27.3% |
| idle, 20 to 60 s after those runs: share of a core for each node | 4.6% | 2.8% |

The runs that took turns differ by 10%, but applying entries rose by as much, which this change hardly touches, and two earlier builds that did more of this work cost 455 and 456 µs.
So that is probably the neighbours, and the pair that ran together was added to rule them out. It differs by 0.6%. In the profile of the 478 µs run, scrubbing is 0.5%, the patches' checksums 0.4% and
checking audited patches 0.1%. Running the audited commands is not separate there. No span was hashed during that profile; at 128 KiB/s the estimate is 0.3% of a core.
The total is thus about 1 to 2%. The score itself was not measured.

A routine scrub was probably under way during the idle reading, since these stores had just grown. Between passes, which for stores of this size should be most of the time, idle cost was not measured.

## What is left

- A shard that grows faster than 128 KiB/s is never compared completely. Reading all that the main job writes would cost several percent of its CPU.
- A span's rows in memory are hashed on the apply loop. The worst seen was 168 ms, for 80 MB, while residents were being loaded into a new shard.
- A manifest that is cut off exactly between two records passes the scrub. Opening the store is what deals with that.
