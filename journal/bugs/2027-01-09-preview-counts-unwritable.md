# A preview counted what its caller could not change

**Found by** the independent check of permissions and tenants at 41c8fb7b.

**How it showed.** `read,write:returns` got a preview of 23 for an operation that took 3.

**Cause.** A preview is a search, and had the scope for reading.

**Fix.** A caller with roles to write some processes previews under those alone. A migration's preview is narrowed to its target's tenant, and gets 404 if there is no such target, as the operation does.

**Test.** `TestEachCallerGetsItsOwnAnswers` and `TestThePreviewOfAMigrationCountsOnlyTheTenantOfItsTarget` in `internal/node`.

**Cost.** None.
