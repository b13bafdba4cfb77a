# A file that lacked a whole record passed `verify`

**Found by** the independent check of the operator's tools at 41c8fb7b.

**How it showed.** The restored cluster served without 64 of 900 instances.

**Cause.** Each record has its own checksum, and the merge of a chain numbered the chunks anew without reading their numbers.

**Fix.** Every reader of a file of rows checks the numbers, and that the last chunk has come. So a shard that merges its files no longer hides such a gap either. A file of the catalog must have all the changes that its name promises.

**Test.** `TestAnyMissingRecordOrFileStopsTheRestoreOfItsBackup` in `internal/storage/backup`.

**Cost.** One more checksum over each chunk that is read. The format is the same.
