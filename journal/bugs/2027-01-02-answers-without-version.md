# Six reads named no version

**How it showed.** An instance's element statistics, its call hierarchy, a user task, the items of a search of user tasks, a batch operation and the list of those had neither a journal version nor a position.

**Cause.** Their replies had no member for it.

**Fix.** The first four have `journalVersion`. Batch operations, and an instance's sequence flows, have `position`.

**Test.** The scripts `batch-operations`, `look-ups`, `user-tasks` and `views` in `internal/gateway/rest/testdata/scripts` fail without the fix. The original reproduction now holds.

**Cost.** Those replies have one more member.

**Review.** An independent review read the fix and reran the original reproduction, which held. A position counts the commits that change journals, so an order to a batch operation does not move it; the read itself is never older than an earlier one.
A third called the reads of the OpenAPI document on real nodes. Only those of the cluster, the caller, the audit log and a definition name no version or position, and none of them is a view.
