# An empty list or an empty flag made a batch operation cancel or erase every instance of the process

**How it showed.** A cancellation with `{"$in": []}` on a variable, with `"$or": []`, or with `--business-id ""` took all instances of the process. `move-timer KEY hold ""` fired the timer.

**Cause.** A filter's empty members were dropped, because generated clients send them for what they do not use, and the guard against that knew only one form. The command line could not tell an empty flag from a missing one.

**Fix.** A batch operation and its preview are refused if the filter has `null`, `""`, `[]` or `{}` at any depth. On every protocol, so is a plan with a condition that has no value or an empty text.
In a search, a lone empty `$in` matches nothing, and a variable without a condition is refused. Every client command refuses an empty argument or flag, credentials apart, and a filter refuses version 0.
`--incident=false` and `--ended-ago 0s` now filter. An empty `dueAt` is refused.

**Test.** `internal/gateway/rest/empty_filter_test.go`, `TestABatchPlanWithAnEmptyConditionIsRefused` in `internal/gateway`, and `cmd/millrace/empty_arguments_test.go`. Each fails without the fix. The three reproductions now hold.

**Cost.** Camunda's Java client 8.9 can no longer begin a batch operation. It writes `"$or": []`, `"tags": []` and `"$in": []` into every filter, so a filter whose list happened to be empty has the same bytes
as one that never had the list. No server can serve the second and refuse the first, and safety comes first (`TestTheJavaClientBeginsABatchOperation` is expected to fail). Searches still ignore those members, because they change nothing.
