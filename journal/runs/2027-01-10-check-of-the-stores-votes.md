# A check of the votes on the store, resumed copies and starts in doubt

Date: 2027-01-10

Real nodes ran on four cores of a busy machine. The tester wrote none of the code under test, but did write the fixes, which have had no review.

## Finds

Four scripts broke the votes on the store of documents at 437c0b1c. [The entry of that rule](../2027-01-10-copies-of-the-store.md#what-a-check-found) has the causes and the fixes, and one case is now
[a limit of the fault model](../bugs/2027-01-10-older-store-outlives-writer.md). The full store and the unmounted store each passed with the trigger left out. The older disk and the older store had no such control.

## Runs

The runs of `promisecheck` used 437c0b1c, and the scripts had the fixes.

| Aim | Run | Seeds | Verdict |
|---|---|---|---|
| Sound stores | Uploads and deletions through kills, restarts of all, a reboot, a wipe, an older disk, a store that is down, two joins, a drain, a node that is dead for good, and a restore. A folder, then S3. | 1, 2 | held, with 5,119 uploads |
| Small set-ups | One node with 12 kills in mid-upload, `up` with restarts, `dev` with purges, and an upgrade from `a46fcb10` | | held |
| Many nodes | 36 nodes, restarted all at once three times | | Each took an upload within 1.3 s, or 4.2 s with one dead. |
| Copies | `promisecheck -nodes 4 -grow 2 -aim -ballast 120 -faults wipe,kill,crashloop,resets,slow,flap,stale -rate 10 -plant` | 11001 | held, with 215 copies installed, and none resumed |
| Resumed copies | A new node copies at 1.5 MB/s through a proxy that resets, and is killed 12 times | 2 | It resumed 11 times, began nothing anew, and all digests were equal. |
| In doubt, with full disks | Starts, message starts and spread children, with 14 kills and pauses in each run | 1, 3 | Each happened once, and no refused one did. Only 28 were stored while in doubt. |
| In doubt, under overload | The same, with 100 clients | 2 | held, with 577 that were stored while in doubt |
| Silent leaders | `promisecheck -nodes 3 -faults stutter,pause,deaf,mute,flap,kill,bridge -rate 40 -plant` | 11002 | failed once, then held |

The failed run had nine timers that were up to 6.9 s late, and broke no other promise. It shared its cores with two other clusters of ours, and they were 93% busy. Alone, the same seed's latest timer with a live majority was 1.5 s late.

This machine's kernel has no `netem`, so no packet was lost between real nodes. The simulation's tests of the repeated probe, of lossy links and of resumed copies passed with `-script-seeds 6`.

## Changed tests

These verdicts come from reading. The four tests that [the review](2027-01-10-review-before-version-4.md) changed are each stricter than before, and so is that of the repeated probe.

`TestARestoredClusterRemovesNothingUntilItIsGivenTheStore` now writes the new owner into two markers. That follows a change of behaviour: each cluster has a marker of its own, so a former
cluster that runs again still removes bytes. The manual hands a store over only once that cluster is gone for good. The other changed tests of documents are as strict as before.

## Leads

- Each admission asks every node, and each vote reads up to three objects. A start of 400 nodes would make about 480,000 reads within seconds, and S3 may throttle those. A node could ask a few others first.
- After a restart of all, uploads need most of the nodes, and not only their own shard. That is in the page on documents, but is not among the breaches of P9.
- A marker whose proposal the catalog does not answer stays in the store. So does one for each restart of all.
- A full store is freed only by the first 256 discards of each shard, and those of failed uploads free nothing.
