# A reader of the feed skipped events that were acknowledged after `recover`

**How it showed.** A reader had followed a shard into writes that were then lost. After the operator had accepted that, the shard passed the reader's cursor before its next read. The reader missed the new instances up to there, and was told of no loss.

**Cause.** The shard used the numbers of its lost commits again, and a cursor did not say from which time it was.

**Fix.** At each loss of its own, a shard records the last commit that it has kept, and each cursor counts those losses. An older cursor that has passed such a commit gets 409. With `acceptLoss` it goes back to that commit, and the page has `lost` set. Other cursors are not disturbed.

**Test.** `TestTheFeedSkipsNothingThatFollowsAnAcceptedLoss` in `internal/testing/sim/recover_test.go` fails without the fix.

**Cost.** A field in a cursor and in a shard's rows. An exporter that has copied lost events stops. With `--accept-loss` it stops again if an instance reuses a version that it has stored, and then needs another database. A `position` of a search is taken to be from the present.

**Review.** An independent review saw the test fail without the fix, and followed five cursors across two losses and the splits after them, with 24 timings. Just those that had passed a lost event were refused, and none missed an instance.
