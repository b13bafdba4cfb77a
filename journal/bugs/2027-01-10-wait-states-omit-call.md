# Wait states left out a call

**Found by** an independent check of `7db3989f`, on real nodes.

**How it showed.** A parent that waited for its child had no wait state in the search or the statistics.

**Cause.** The list had only the six kinds that Camunda names.

**Fix.** A call is listed as `CHILD`, with the child's key. The kinds that are still left out are the engine's own, such as the wait for the version of a form, and depend on nobody outside.

**A bug that the fix caused.** An independent check found that Camunda's Python SDK then raised an error for the whole page, because it tries the members of its six types
and the item had those of none. `CHILD` and `RESUMPTION` now have a timer's `dueDate` and `repetitions`, so the SDK returns them with their true `waitStateType`.

**Cost.** A program that knows only the six kinds meets another.

**Test.** `TestWaitStatesHaveCallsAndHeldTokens` in `internal/node`, and `TestStockClientsAcceptEveryKindOfReply` in `e2e`.
