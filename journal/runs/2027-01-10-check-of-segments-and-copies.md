# An independent check of segments, packed variables and copies

2027-01-10, from "Record what keeping write sets costs, and the runs under faults" on. The nodes were real processes on loopback that shared four
cores, with `--cores 1 --memory 512MiB`. The scripts were built on `e2e/testdata/rig.py`, and were not kept. No loss or wrong answer of the engine was found.

## What held

A *history* is about 700 instances in two tenants that each live over 30 s, with a job, a message and a timer. A quarter have a child, and half are cancelled,
suspended or migrated. A quarter of the starts and an eighth of the results are large enough to be packed. Each journal is read as its instance ends. After each
fault the journals, variables, searches, feed and replicas' digests are compared, and starts, messages and cancellations are repeated past a dedup window of 10 s. An erased instance
must get 404, and its secret must be in neither the feed nor any row of a full backup, with its segments unpacked (from seed 4 on; before that the search of the backup did not unpack them). A *power cut* kills all nodes and deletes their marks. It drops no unsynced write.

| what | how | result |
|---|---|---|
| Segments and hashed ids | A history with erasures during failovers, a power cut, growth from 3 to 5 nodes with a kill, a drain and a wipe, and then a restore from a full backup or a point. Seed 1. | All answers were as before. |
| The same from an earlier release | 400 instances ended under `millrace-v3`. Seeds 2 and 13 upgraded in place, and seed 5 restored that release's point. Seeds 5 and 13 had three and two lanes. | Likewise. The backups of seeds 5 and 13 had no garbage in a segment, no locator without its entry, and no instance with both a row and a locator. |
| A changed retention | It alternated between 45 s and 2 h while instances ended, so that both kinds shared segments. Then came failovers, growth, a power cut, and a raise before a last group expired. Seed 6. | The right ones were kept, also in the feed and with those that stayed active. The others left the searches and the backup. |
| Batch erasures and the export | Three operations, during a power cut, growth, and failovers with rebuilt views, while `millrace export postgres` ran. Seed 9. | The database had every event of the kept instances, and no secret of the 342 erased ones. |
| Packed variables | 54 stories over nine models, each told with values that pack and with values that do not: mappings, a multi-instance task, conditions, listeners, a call, a loop, held results, migrations and repeats. | All 2,453 answers were alike, among them reads as of a version and searches by value. |
| Kept write sets | A node was away while the leaders wrote 346 pages for it. A third of those were damaged, and the node was killed again as it caught up. Seed 7. | Each damaged page was reported, no copy was made, the digests agreed, and no page was left. |
| Copies that resume | A wiped node was slowed by signals, and stopped or killed twice in each copy, with erasures between and sometimes a restart of a sender. Seeds 4 and 7. | 34 resumptions, and equal digests. |
| A damaged part of such a copy | Six bytes of a saved part were overwritten before each resumption. Seed 10. | The part is installed unchecked. Its checksum then failed, and the replica was rebuilt. No answer was wrong. |
| Point reads and paced expiry | `millrace bench season --address … --residents 70000 --rate 200 --duration 100s --seed 8`, with absences, failovers, growth, a wipe and two power cuts. | The digests agreed, and every segment had gone by the end. It reported three wrong answers; see below. |

## Runs that failed

| run | verdict |
|---|---|
| The season above: three shipments were "no longer kept". | **A fault of the benchmark, now mended.** After a power cut all open jobs are handed out again. A poll's reply could be read after the job's completion had been acknowledged, so the shipment was carried on twice, and the second check came after its expiry. With `--wait 10s --residents 30000 --rate 500 --duration 40s --seed 11`, six power cuts and a line in the log for each second booking, there were 156 of those, and all 16 wrong answers were among them. With the job remembered for one more wait, one run had none of either. No test covers it. |
| Seed 2: no `INSTANCE_ERASED` for ten instances. | The script was wrong. The earlier release had erased them, and it writes no such event. |
| Seed 3 of the changed retention: eight instances and their children outlived 45 s. | Probably the script. It alternated the setting for longer than 45 s, and a sweep that meets the longer value rightly keeps its instance. Seed 6 alternated for less than that, and kept none. |
| The first export had no rows. | The script's query named a column that does not exist. |

## Changed tests

| test | verdict |
|---|---|
| `TestAFollowerDoesNotExtendARowThatDiffersFromItsLeaders` | As strict. The damage now follows the first write set, which a follower no longer misses. Without the checksum's comparison it fails for all six seeds. |
| `TestAQuorumDoesNotWaitForALongLog` | Stricter, with 15 s in place of 20 s. Six seeds took 7.7 to 11.3 s. |
| `TestOnlyUnreleasedEntriesPinTheLog` | It asserts the same, with the busy group in the idle one's lane. In another lane that group can no longer read all its released entries while the idle one pins their files. Nothing is promised of those. |
| `TestLogFollowsModelThroughFaults` | Sound. The one new outcome is that a group is unverified after the loss of a batch which revoked and renewed its verification, and that is the safe side. |
| `TestLanesOnRealThreadsWithRealFiles` | Only renamed, so that the race detector runs it. |
| `TestAWriteSetUnpacksOnlyWithItsOwnEntries` | It had lost the write sets that are cut short. They are back, for both forms. |
| `TestTheTimersOfAnOldFamilyFireInOrderBeforeTheyAreListed` | As strict. It deletes more lists, and has lost only the assertion on a field that is gone. |
| `late_repeat_across_old_change.py`, `late_restore_after_old_change.py` | Stricter than `switch_after_old_renaming.py`, which demanded the unsafe end of the wait. Both pass, and reading `b0d596c6` showed no fault. |

## Not tried

- An accepted loss, whose repair reads the journals in segments and looks up hashed ids.
- A loss of unsynced writes, or a full disk, while segments are made or a copy is saved.
- A store far larger than memory, with paged filters.
- A merge of shards, which is not built. Besides the segments, it must carry `Meta.unmarked_until` over from either shard, or the ids that an earlier release has kept in full are no longer found.
