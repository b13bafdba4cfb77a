# An empty list or an empty flag made a batch operation cancel or erase every instance of the process

**How it showed.** A cancellation with `{"$in": []}` on a variable, with `"$or": []`, or with `--business-id ""` took all instances of the process. `move-timer KEY hold ""` fired the timer.

**Cause.** A filter's empty members were dropped, because generated clients send them for what they do not use, and the guard against that knew only one form. The command line could not tell an empty flag from a missing one.

**Fix.** A batch operation and its preview are refused if the filter has `null`, `""`, `[]` or `{}` at any depth. On every protocol, so is a plan with a condition that has no value or an empty text.
In a search, a lone empty `$in` matches nothing, and a variable without a condition is refused. Every client command refuses an empty argument or flag, credentials apart, and a filter refuses version 0.
`--incident=false` and `--ended-ago 0s` now filter. An empty `dueAt` is refused.

**Test.** `internal/gateway/rest/empty_filter_test.go`, `TestABatchPlanWithAnEmptyConditionIsRefused` in `internal/gateway`, and `cmd/millrace/empty_arguments_test.go`. Each fails without the fix. The three reproductions now hold.

**Cost.** A client must leave out the members that it does not use. Camunda's Java client cannot, and [has an exception](2027-01-02-java-batch-refused.md) that leaves a part of this bug open for its callers.
Searches still ignore `"$or": []`, and an empty `$in` beside another operator. That breaks no promise, since a search changes nothing and [the API](../../docs/searches.md) defines its filters.

**Review.** An independent review recorded what the real Java client sends for twenty filters, and mended its refusal, which this fix had caused. What searches ignore cannot widen an operation or a preview:
both pass the same check before the filter is read, and the test tries those forms on all eight routes. Two neighbours are refused now too: the text `"null"` as a key, which counted as 0, and an empty argument of `backup verify`.
