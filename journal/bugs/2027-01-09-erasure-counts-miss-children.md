# erasure-counts-miss-children

- **Found by** the independent check of the views at 41c8fb7b.
- **How it showed.** The preview of an erasure of 15 parents and their 15 children said 30. All 30 were erased, but the operation ended with a total of 15.
- **Cause.** A child goes with its parent, by an envelope. If that comes before the child's own turn, the child's shard never counts it.
- **Fix.** None yet. The child's shard could count it for every erasure that is under way there and matches it. But the envelope can come before that shard has logged the operation, so an exact count needs all shards to have logged it before any begins.
- **Test.** `TestAnErasureCountsTheChildrenThatItsPreviewCounted` in `e2e` is expected to fail.
- **Cost and limits.** Only the counts are wrong, and they are too low.
