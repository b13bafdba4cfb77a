# console-forgets-tenant

- **Found by** the independent check of the console at 41c8fb7b.
- **How it showed.** After a sign-in a signal went to another tenant, and Batches mixed tenants without naming them.
- **Cause.** The sign-in kept only the fragment, and wherever the tenant was unknown the console went on with the first or with none.
- **Fix.** The sign-in carries the tenant, and no page is drawn until that is known and allowed. Batches lists the chosen tenant's operations, and names the tenants of each.
- **Test.** console/test/tenants.spec.ts.
- **Cost and limits.** Batch operations have the new member `tenantIds`.
