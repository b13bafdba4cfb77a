# Some requests read the whole of a wide instance, and the memory budget is no hard limit

**How it showed.** A message to the key of an instance with 4,000 waits cost four times as much as with 1,000.

**Cause.** A wide instance's pages were found only by an ID or a key. A message looks for a name.

**Fix.** The pages have an index of their message waits by name (`internal/process/paging_names.go`). A message to an instance's key, and one that is taken from its inbox, read one page.

**Second fix.** A modification copied the whole instance for its dry run. It now opens the stored instance a second time, and reads the pages only if they hold a token of an element that it names or that lies around one.
`TestAModificationCostsTheSameAtAnyWidth` was expected to fail, and now passes, for a move too. The random repairs compare each step of a paged instance with that of a whole one.

**Third fix, 2027-01-10.** The core counts an instance's waits by kind. If the root's page has all those of the kinds that a request looks for, no other page is read (`internal/process/snapshot_waits.go`).
That serves a suspension, a resumption, and the search for a signal's waits and for the timers that go ahead of it. `TestASuspensionCostsTheSameAtAnyWidth` now passes, and `TestASuspensionHoldsTheTimerOnTheBoundaryOfAWideActivity` is new.
It does not help where the items themselves wait for jobs or timers. Their rows must go before the suspension is acknowledged, so dividing that over entries needs a state in which an instance is partly suspended. That was not built.

**Still open.** These read every page. The limit of 50,000 elements and waits bounds that, and the meter is charged for it, but it does not shrink with the memory budget.

- A read of the instance, and a search of its elements, jobs, incidents or variables.
- A modification inside the wide activity or of a join, and a migration, which rewrites every token.
- A suspension or a resumption if its items have jobs, timers or children, a cancellation, a move of its timers, and a batch operation that looks at its elements.
- If its items wait for signals or timers: a signal for it, and any request to it while it waits for a signal and its shard is delivering one.
- A step that ends or examines a crowded scope: an interruption, an inclusive join, or a change that a condition may see.
- A message in the inbox of an instance that is overfull, has postponed an interruption, or whose inbox has more names than a hundredth of its waits.

One log entry also has a bound that does not shrink with the budget. `TestASuspensionCostsTheSameWithAnyNumberOfJobs` in `internal/shard/known_issues_test.go` is expected to fail.

**Test.** `TestAMessageToAnInstancesKeyCostsTheSameAtAnyWidth` in `internal/shard/journal_pages_test.go` fails without the fix. `TestMessagesToAWideInstancesKeyGoToItsOldestWaits` checks the order.

**Cost.** One more row for each message wait of a wide instance.

**Review.** Each wait that the index chose was compared with a search of all waits, over the random models and the tests of postponed interruptions. They never differed.
Another reviewer read the index against paging and migration, and migrated instances of 5 and of 400 items to models with changed or swapped message names, with and without their boundary events.
Messages to their keys were taken alike at both widths, with the instance in memory or not. Most of the requests that remain change or show every element, so they would have to be divided over entries, and that was not tried.
