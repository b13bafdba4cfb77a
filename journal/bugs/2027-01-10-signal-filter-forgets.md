# A search by signal found nothing after the retention

**Found by** an independent check of `7db3989f`.

**How it showed.** Eight days after a signal had reached twenty active instances, a search by its key gave an exact total of 0, and a batch cancellation completed with none.

**Cause.** Whom a signal has reached was kept in the hour of the statistics in which that happened, and went with that hour.

**Fix.** Those rows belong to no hour (`internal/view/hourly/reached.go`). Each has a reminder in one, and when that hour goes, the row is deleted only if none of its instances is kept. A search now needs one scan instead of one for each hour. A recount takes the signals of hours that have gone too.
Moving the rows themselves to a later hour would have hidden them from a search that is under way.

**Cost.** The statistics have format 3, so each shard counts them anew after the upgrade, which also brings back what was forgotten. There is one more row for each signal and page of the index.

**Test.** `TestASignalIsKnownForAsLongAsTheInstancesThatItReached` in `internal/view`.
