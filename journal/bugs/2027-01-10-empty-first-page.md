# A search told Camunda's clients that an instance does not exist

**Found by** an evaluation of a46fcb10 from a user's side.

**How it showed.** A search of two million shipments by an unindexed variable gave 200 without items for 9 of 10 existing parcels, and the Java client's `singleItem()` was null. So did any search for about 4 s after an upgrade with 300,000 instances, while the views were rebuilt.

**Cause.** Only `hasMore` and `missingShards` said that the page was not the answer, and those clients cannot see them.

**Fix.** The node reads on, or refuses. See [the design](../2027-01-10-answers-that-do-not-mislead.md).

**Tests.** `internal/gateway/rest/empty_pages_test.go`.
