# Camunda's Java client could no longer begin any batch operation

**How it showed.** After the [fix for empty filters](2027-01-02-empty-filter-selects-all.md), each of its batch commands got 400.

**Cause.** The client writes `[]` for each of `variables`, `tags`, `$or`, `$in` and `$notIn` that its caller does not use, and a batch filter with an empty part was refused.

**Fix.** If the `User-Agent` begins with `camunda-client-java/`, exactly those empty lists count as absent. The filter, each alternative and each comparison must have some other condition, so an empty list of keys is still refused. Other clients are refused as before.

**Test.** `TestStockClientsBeginABatchOperation` in `e2e` uses the real client, and `TestOnlyTheJavaClientMaySendPlaceholders` in `internal/gateway/rest` has its bytes. Both fail without the fix.

**Still open.** A Java caller who passes an empty list to `variables`, `tags` or `orFilters`, or to `in` or `notIn` beside another operator on the same field, cannot be told from one who passes none: the client sends the same bytes.
The operation then takes all the instances that meet the rest of the filter. No server can refuse the one and serve the other. `TestAnEmptyListOfAJavaCallerDoesNotWidenABatchOperation` shows this limit, `java-empty-list-ignored`.

**Erasures.** An erasure cannot be undone, so that client's is refused unless its filter names keys of instances, which no empty list can widen. `TestTheJavaClientErasesOnlyInstancesThatItNames` shows that.

**Cost.** That remainder, and one rule that depends on a client's name.

**Review.** An independent review saw the test of the gateway fail without the exception, and sent 20 filters as that client, with repeated and escaped names, spaces, nested alternatives and placeholders as values.
Each was refused or kept all its conditions, apart from the open case. The real client was not run again.
