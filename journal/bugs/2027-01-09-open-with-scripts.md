# Open bugs that a script shows

**Found by** the independent checks of 41c8fb7b. None has been fixed, and the causes were only read from the code.

**Test.** `TestOpenBugs` runs the script of the same name in `e2e/testdata/open`, whose first lines give the exact case.

## statistics-take-later-value

Statistics by value can count a run under a value that a later element of the same step set.

Twenty runs that ended while `port` was Oslo counted under Bergen, which the next script set.

## recount-loses-values

With over 256 values of a variable in an hour on a shard, a recount can lower the statistics of some values.

After a new index, 435 of 765 values lost their runs. `Table.admit` keeps the first 256 values, and a recount meets them in another order.

## counts-miss-idle-multi-instance

Counts leave out an active multi-instance activity that has no item yet.

Its incident was resolved during a suspension. The instance and a search showed it as active, and the counts did not.

## search-ignores-empty-list

A search ignores an empty `$or`, and an empty `$in` beside another operator, so it finds too much.

An empty `$or` found all five instances. The cause is in `gateway/rest/filter.go`.

## sorted-search-ahead-of-position

A sorted search with over 1,000 matches can reflect writes after its `position`, so the feed from there repeats them.

Beside writes, all of 20 answers did so. Searches in their own order did not.

## why-misses-missing-worker

`millrace why` overlooks a missing worker if 100 other job types have older jobs.

`queueCensus.report` lists the 100 oldest queues, and `inquiry.job` takes an unlisted type as served.

## end-date-paging-refused

Paging by `endDate` gets 413 on a later page if the matches grow past 5,000 meanwhile. Begin the search again.

`answerSortedOrByEnd` chooses the bounded sort on the first page, and its cursor has no way back.

## one-id-refused-for-other-instance

A request id that has resolved one instance's incidents, or suspended one process, gets 422 for another. Use a new id.

These requests are keyed by the id alone. Scoping them anew would make a repeat across the upgrade act twice.

