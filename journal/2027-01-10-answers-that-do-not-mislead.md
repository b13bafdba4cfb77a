# Answers that do not mislead

2027-01-10. Status: in use.

Several answers were true only to a reader who knew of a footnote. Each now says what it does not know, or is refused.

## Empty pages

A shard ends a page after 1.5 s, and a missing shard gives none. With two million instances and no index, 9 of 10 searches for an existing parcel got an empty first page, which Camunda's clients take for the end.

The REST gateway now reads on, since only its clients have that habit. The Go client pages by itself, and fails on a missing shard. Shards keep their bounds, so one slow search holds up others no more than a client that pages did.
The further reads are as of the first one's position. Otherwise an instance could come to match in a part that was passed, and the feed from the answer's position would miss it.

The first limit was 7 s for all, to stay inside the Java client's default of 10 s. A scan of 400,000 instances on four shared cores then got 413, although its client would have waited, and it ends within 25 s. So that is the limit for all other clients.
The refusal is 413 and not 503, because stock clients resend on 503, and would scan again.

A page that has items stays 200 beside a missing shard, and the page after it is refused. Refusing it too would let one shard's outage stop all searches.

## Positions that cover only some shards

The feed takes a position one entry at a time, so it cannot see that some are absent.

| Option | Verdict |
|---|---|
| Add entries with the count 0 for the other slots. | The feed would then give exactly what the answer did not reflect. But a count would seem to fall, which the guarantees forbid. |
| Have the feed hand out cursors for the other slots. | Each entry would have to name its neighbours' gaps, and a reader of one shard would get all history unasked. |
| **Mark such entries, and refuse them unless the reader asks.** | Chosen. `minPosition` takes them as before. |

## What old data cannot tell

A gate on the upgrade mends none of these, because the old program goes on showing the bug while it waits.

- **Whose position it is.** Every entry now names its cluster.
- **Whether a reader of some processes has had the early events of a migrated instance.** Two histories gave one cursor under cluster version 2. A page that brings events along with a migration from that time gets 409, unless the reader passes over repeats.
  It goes by `Meta.converted_at`, which only the conversion from format 3 or earlier sets. The conversion to cluster version 4 leaves it, and a test says so. A new reader is refused too, since its later cursors look like old ones.
  Changes now outlast the retention, so this lasts for as long as such an instance is kept, unless an earlier release has trimmed the change.
- **Which signal a delivery of the first release was.** The statistics have those under the key 0. A shard that has any, and none with the wanted key, says so. The node then reads the signal's status, and answers only if it was sent after the conversion.
  Otherwise the search gets 409, and so does a new batch operation. The status is kept for the dedup window, so a later signal is refused after that, until the retention has passed the old deliveries.
  On four real nodes that were upgraded from that release, 3 and 4 of 8 signals were refused in two runs, the others were found whole, and so was a later one.
  One case is not caught. A signal whose outcome was unknown under the first release, and which is first repeated after the upgrade, gets its key only then.

## Positions and cursors still betray that hidden instances exist

A position counts a shard's commits, and a cursor can have the key and the start of the instance at which a shard stopped, whoever may see that. This stays.
A key grants nothing and has no data. Keys come from one counter for each shard, so a caller's own keys already tell how many others were made, and roughly which.
Encrypting cursors would need a secret that all nodes share and restores keep, and would hide only what those keys show. Counting commits for each tenant would need a change log for each.
Tenants that must not learn of each other's volume need clusters of their own.
