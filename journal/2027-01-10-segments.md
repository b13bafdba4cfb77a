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
`shard/instances/segments.go`, and the format in `storage/segment`.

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
