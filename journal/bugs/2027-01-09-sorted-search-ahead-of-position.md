# sorted-search-ahead-of-position

- **Found by** the independent check of the views at 41c8fb7b.
- **How it showed.** Beside writes, all of 20 sorted answers with over 1,000 matches reflected events after their `position`, which the feed then gave again.
- **Cause.** The gateway read several pages, each at a later position, and reported the first.
- **Fix.** It sends the first position with each further page, and a shard answers as of that, just as it does between the steps of one page. A shard that first answers on a later page is added to the position. A search by `signalKey` now takes its position before it reads whom the signal has reached, and leaves out those that it reached later.
- **Test.** `TestASortedSearchReflectsNothingAfterItsPosition`, `TestAFurtherPartOfAnAnswerIsAsOfTheFirst` and `TestASearchBySignalReflectsItsPosition`.
- **Cost and limits.** Each further page reads the instances that have changed since the first. If one with a journal of over 4 MiB has had a snapshot meanwhile, the gateway begins again, and answers 413 after three tries.
