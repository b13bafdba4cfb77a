# end-date-paging-refused

- **Found by** the independent check of the views at 41c8fb7b.
- **How it showed.** The first page by `endDate` had 4,990 matches. After 20 more starts, the second got 413.
- **Cause.** The first page chose the bounded sort, and its cursor had no way to the order that the shards serve.
- **Fix.** Every page may hand over to the shards. The cursor keeps the hashes of the instances that were returned before, until the shards have passed them.
- **Test.** `TestPagingByEndGoesOnWhenTheMatchesOutgrowTheSort`.
- **Cost and limits.** The page that hands over reads the earlier instances again.
