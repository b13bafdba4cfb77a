# Three faults across the upgrade from 41c8fb7b

**Found by** the independent check of the core at 7f921593.

| how it showed | cause and fix | test |
|---|---|---|
| The repeat of a batch operation whose filter had a time with microseconds got 422 after the upgrade. | The fix of [filters-miss-exact-matches](2027-01-09-filters-miss-exact-matches.md) rounds such a bound up, which changed the fingerprint. That is made from the time rounded down again. | `TestABoundBetweenMillisecondsHasTheFingerprintThatClusterVersion2Stored` |
| A write to a watched variable, queued behind a suspended instance's last result, lapsed. | Only early writes were made before the end, and 41c8fb7b queued this one as a request. It counts as a write now. | `TestAWriteThatWasQueuedBehindTheLastResultIsMadeBeforeTheEnd` |
| An event subprocess that completed before the upgrade was not compensated. | Open; see [old-instances-lack-data](2027-01-09-old-instances-lack-data.md). | |
