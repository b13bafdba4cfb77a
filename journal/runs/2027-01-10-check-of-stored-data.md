# An independent check of stored data, and of reading it

2027-01-10, from `4fc63e3d` on. The nodes were real processes on loopback that shared four cores, unless a row says otherwise.

## Finds

| find | `a46fcb10` | now |
|---|---|---|
| [An erasure by data failed on all shards but the first](../bugs/2027-01-10-erasure-spreads-redacted-plan.md), in 1 of 200 operations on healthy nodes. | It redacts nothing. | Mended. 900 of 900 completed. |
| [After a restore, a lost key showed another evaluation](../bugs/2027-01-10-restore-reuses-evaluation-keys.md), subscription or local variable. | It has all three. | Mended. The lost keys get 404, and the new ones differ. |
| A tenant's poll lost its `inDoubt`. `TestTheFrequentAnswersAreUnqualifiedAsByReflection` was failing for that. | It has no such member. | Mended. Only that test showed it. |

## What held

| what | how | result |
|---|---|---|
| Settings during splits | Twelve changes between 2 s and 1 h, while 3 nodes and shards grew to 7 nodes and 12 shards, and a founder was killed twice. | 180 of 180 instances were kept under 1 h, and 0 of 180 under 2 s. |
| Settings over a restore | A backup with 1 h, restored with `--retention 2s`. | All 60 were kept, and a command then lowered it. |
| Settings over the upgrade | Nodes of `a46fcb10` were killed in turn, and started with three different sets of flags. | The longest values held, and 120 journals were unchanged. If all nodes lose their flags on the way, the defaults hold, so the changelog now says to keep them. |
| Request ids | Ten each of starts, messages, signals and cancellations, with a window of 60 s. Then 75 s of outage, or a restore after as long, and a kill of each node in turn. | All 40 repeats were recognised each time, also from a backup of `a46fcb10`. |
| The feed | A retention of 20 s, 5,901 instances, growth to 12 shards, two kills, and a restore. One reader kept up, two stayed behind for up to three minutes, and one began at the end. | Each got every event of the 876 active instances once and in order. The first had no loss, and all 469 erasures. The others were told of their losses. |
| Erasures that only some shards logged | 663 erasures by a variable on 6 nodes, of which 4 were killed twice. Eleven had unknown outcomes, and were repeated or first resumed. | 661 completed. Two that were resumed before their repeats failed, as designed, and left instances. None of the 100 bystanders or the 837 other groups lost one. |
| Searches that read on | 14 searches of 300,000 instances without an index, while the one match moved between the oldest and the newest. A node was killed during two. | Each found just the instance that matched at its position, by the feed. Six took more than one read. |
| A stock client | The TypeScript SDK paged through 25 instances, and then searched a cluster without a majority. | It got 25, and then an error in place of an empty page. |
| Sign-outs | All three founders were drained and stopped, and their successors restarted. | The token was still refused, and another accepted. |
| A revoked certificate | Two nodes got the list, all restarted, and the third got a new certificate. | It served nothing until then. |
| Data of `a46fcb10` | `TestStored…` for its four fixtures, and `TestPostgresDropsTheDataOfAnErasedInstanceWheneverItReads`. | They pass. |

## Runs that failed

- After the outage of 75 s, data of `a46fcb10` was first opened by `millrace-v3`, which forgot the ids of the 10 starts and the 10 cancellations as that release does. So ids outlast an outage only from the switch on.
- During the run of the feed, the machine's wall clock jumped 20 s ahead. The nodes took no writes for as long, and logged that they were waiting for the jump to last.
- With `CAMUNDA_SDK_VALIDATION=strict`, the SDK got the first page again for every `after`. Without that it paged correctly, so it seems to drop the member before it sends.
- An earlier run of the erasures found 462 still active 5 s after its load. In the next, which waited, a backlog of 494 was gone after 25 s.

## A full backup that began just before `--restore-at`

It is left as it is. A leader logs its barrier before any further command once its node has heard of the backup, and every frame brings that news. So only writes that are sent while the news is on its way get in.
Of 548 starts that were sent after a backup's time, one was in it, 5.7 ms late. With one of three nodes paused for 5 s, and two of six, none of 2,612 and 3,306 was.
A cell that is cut off from the catalog and still takes writes would widen this, and was not tried. The manual gives the way round. An exact `UNTIL` could be read from the time in each part's first row.

## The window of ten in `withinReach`

It is safe, because it only ever shortens a batch, and never to fewer than two entries. The simulation ran these with other windows:

| script | doubling from 2 | window of 10 | no limit, as before |
|---|---|---|---|
| `TestANodeThatWasAwayDuringALongFloodIsSoonReadyUnderNewLeaders` | not run | 8 of 8 seeds pass | 1 of 8 |
| `TestANodeWithAChangeThatTheCatalogHasReplacedStops` | 74 of 80 | 80 of 80 | 80 of 80 |
| `TestGivenUpNodesThatAreCutOffAddNoPoints` | 26 of 40 | 27 of 40 | 27 of 40 |

So the gain is real, and ten has a reason: it leaves a short catch-up as it was. It is no bound, though. After a hundred cheap entries, a hundred costly ones can still be handed over at once.

The third script passed by luck at its one seed. Every failure was the comparison of intervals, which cannot hold between two catalogs that are cut off from each other. It now sets `splitsTime`, and passes at 40 of 40, as it does at `a46fcb10`.

The entry that a new leader logs at once is sound too. It repeats the shard's own settings, and a shard ignores those if the preamble has brought newer ones.

## The tests that were edited

| test | verdict |
|---|---|
| `TestAConsumerIsToldOfWhatRetentionTook` | As strict. An active instance no longer loses events, so the case has to end its instance. It still asserts which half went first. |
| `TestAStalledViewIsNamedAndHoldsNothingUp` | Stricter. It keeps its assertions, and adds the refusal. |
| `lookUpTaskVariables` | Right. It asserted the refusal that was the bug. It now asks only for effective variables, and `TestTheVariablesOfAnEndedTaskAreThoseAtItsEnd` has the other kind. |
| `TestNoRoleOfOneTenantReachesAnother` | Stricter, by the routes of timers and settings. |
| `signal_event_without_key.py` | Weaker, as the fix is: it takes a refusal where it wanted all 96 instances. It still fails for a partial answer, and for a refusal of a later signal. It would pass if all eight old signals were refused. |
| The searches of `verify`, `bench` and `promisecheck` | They check what they did, since `allowPartial` gives the pages that they had. But so none of them checks under faults that an empty page means no match. |

## Leads

- Settings across an accepted loss in the catalog, the export to Kafka, and the limits of 15 minutes and an hour for credentials were not tried.
- A tombstone gives the end as the journal's last version. If a backlog of cluster version 3 adds `INPUT_LAPSED` after the end, a reader that is behind may get the end under that version.
- An element that was active in a backup without a stored key may get one afterwards, by an incident. The keys of its variables then change with its own.
