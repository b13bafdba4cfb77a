# A batch operation for all tenants was taken for a repeat of the default tenant's

**Found by** the independent check of permissions and tenants at 41c8fb7b.

**How it showed.** It got 200 and cancelled nothing.

**Cause.** Both kinds of request id are bare, and the fingerprint leaves out the scope.

**Fix.** A repeat must also agree on being for all tenants, or it gets 422. Stored ids and fingerprints are unchanged.

**Test.** `TestEachCallerGetsItsOwnAnswers` in `internal/node`.

**Cost.** None.
