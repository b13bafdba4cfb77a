# A poll ignored the tenant in its header

**Found by** an independent check of `7db3989f`.

**How it showed.** A poll with `Millrace-Tenant: acme` and `tenantIds: ["globex"]` leased globex's jobs.

**Cause.** The guard preferred the poll's list to the request's tenant.

**Fix.** The request's tenant narrows the list, and a list without it gets 400.

**Cost.** A poll that contradicts its header is now refused.

**Test.** `TestTheEngineIsToldTheTenantsOfAWideCaller` in `internal/gateway`.
