# A reader of one process missed the first events of an instance that was migrated into it

**Found by** the independent check of permissions and tenants at 41c8fb7b.

**How it showed.** A follower got the versions 5 to 13 of 13, and the same token got all 13 from the beginning. A late reader of the source got none.

**Cause.** An event was judged by its instance's process at the time of reading.

**Fix.** A reader gets a journal up to the last version that it had in a wanted process. So a migration into one brings the earlier
events along, which the reader may read in the journal anyway. A reader of the source is not given the migration's event, which names the target.

**Test.** `TestAReaderOfOneProcessGetsAMigratedJournalWithoutGapsWheneverItReads` in `internal/view`.

**Cost.** A filtered feed loads every migrated instance, where the index let it skip some. A reader that lags across the upgrade
between such an instance's start and its migration gets the first events twice, which caused [scoped-export-stalls-after-upgrade](2027-01-09-scoped-export-stalls-after-upgrade.md).
An old cursor does not say whether it passed those events before or after the migration, so the feed must either repeat them or leave a gap. It repeats them.
