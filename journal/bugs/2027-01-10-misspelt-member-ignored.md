# A misspelt member of a request was ignored

- **Found by** the independent check of a46fcb10 against other engines' bug reports.
- **How it showed.** A completion with `variable` for `variables` got 204, and ended the job without its result. A start with `startInstruction` ran from the beginning, and a search with `filters` returned everything.
- **Cause.** The decoder passed over every name that it did not know, because stock clients were thought to send many.
- **What they really send.** The members of the generated Python clients 10.0.1 and 11.0.0.dev5, and of the Java client 8.9.0, were compared with the types of our requests. Only `operationReference` and the `type` of a job's result were ignored harmlessly. `page.after` and `page.before` were ignored in a search of tenants, although they change the answer, and so was 8.11's `includeVariables`. Those three are now refused unless empty.
- **Fix.** `findUnknown` walks a body beside its type. The quick decoder calls it for each member as it goes, so variables are not scanned again. Filters, their operators and queries are held to the same rule. Zeebe's gRPC fields already were.
- **Rejected.** `DisallowUnknownFields` of encoding/json gives no path, accepts any case, and would give up the quick decoder. To go on accepting other cases would have kept a second way to match names, which Camunda lacks.
- **Limits.** `operationReference` is accepted in every body, and an empty member of any search's filter in every filter. Neither can change an outcome. `updateUserTask` of @camunda8/sdk 8.8.13 sends its changes without the member `changeset`, by its source. That changed nothing before, and is refused now.
- **Tests.** `TestEveryRouteRefusesAnUnknownNameAtEveryDepth`, `TestRefusalNamesTheMemberAndTheNearestOne` and `TestEveryMemberOfCamundasRequestsIsKnown`.
