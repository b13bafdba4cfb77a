# erased-values-come-back

- **Found by** the independent check of the views at 41c8fb7b.
- **How it showed.** Erased values returned to the statistics when a restarted node led again.
- **Cause.** Each replica recounts at its own pace, and serves its old table meanwhile.
- **Fix.** A leader shows no statistics until it has finished the recount that it owed at the first such read of its term, and hurries that.
- **Test.** TestANewLeaderHurriesTheRecountThatItOwes covers the view's part.
- **Cost and limits.** If a leader's first read of statistics meets a recount, the shard is in `missingShards` of statistics until that has ended.
