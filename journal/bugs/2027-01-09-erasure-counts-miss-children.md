# erasure-counts-miss-children

- **Found by** the independent check of the views at 41c8fb7b.
- **How it showed.** The preview of an erasure of 15 parents and their 15 children said 30. All 30 were erased, but the operation ended with a total of 15.
- **Cause.** A child goes with its parent, by an envelope. If that comes before the child's own turn, the child's shard never counts it.
- **Fix.** The envelope names the operation, and the child's shard counts the child if it meets the filter. A shard that has not logged the operation yet puts the erasure by as a turn.
- **Tests.** `TestAnErasureCountsTheChildrenThatItsPreviewCounted` in `e2e`, and `TestAnErasureCountsChildrenWhicheverShardLogsItFirst` in `internal/shard`.
- **Cost.** The filter is tried on each child. If the operation never reaches a child's shard, the child goes 30 s later.
