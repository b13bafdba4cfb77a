# A restored cluster took no uploads on a copy of the store that was made during uploads

**Found by** an independent check of [the fix that caused it](2027-01-10-older-store-outlives-writer.md), on real nodes. No release had it.

**How it showed.** Take a backup, and then copy the store with `tar` while uploads go on, in the order that the manual asks for. A cluster that was restored on that copy
served all 405 documents, but answered every upload with 503 and called the store an older copy. `7db3989f` took uploads, and so did this build if they had paused for the copy.

**Cause.** The backup's shards named the former cluster's sentinels. A busy node replaces its sentinel between the moment at which a tool lists the folder and that at which it reads the file, so the copy had none.

**Fix.** A shard's sentinel names its cluster, and a cluster looks only for its own. To refuse only a store that has an *earlier* sentinel would not do, since a repeated `rsync` without `--delete` leaves just that.

**Cost.** As in `7db3989f`, a restored or promoted cluster takes a copy from before its backup if that has the marker. The documents that it lacks get 409 until their files are added.

**Test.** `TestARestoredClusterTakesACopyThatWasMadeDuringUploads` in `internal/gateway/documents`.
