# search-ignores-empty-list

- **Found by** reading, and then shown on a node at 41c8fb7b.
- **How it showed.** An empty `$or` found all five instances, and an empty `$in` beside `$neq` was passed over.
- **Cause.** The exception for the placeholders of Camunda's Java client held for every caller.
- **Fix.** It holds only for that client's `User-Agent`, as in batch operations. Others get 400. Finding nothing would be logical too, but a generated client that sends placeholders would then get empty answers without a word.
- **Test.** `TestASearchPassesOverAnEmptyListOnlyForTheJavaClient`.
- **Cost and limits.** Other clients must leave such lists out. For the Java client, [java-empty-list-ignored](2027-01-02-java-batch-refused.md) remains.
