# An evaluation by another tenant's key was taken for the default tenant's

**Found by** the independent check of permissions and tenants at 41c8fb7b.

**How it showed.** It was answered as the default tenant's, and used up that tenant's request id.

**Cause.** The guard was skipped for a caller of all tenants, so nothing looked up the key.

**Fix.** Such an evaluation goes through the guard.

**Test.** `TestTheEngineIsToldTheTenantsOfAWideCaller` in `internal/gateway`.

**Cost.** Its request id moves to the right tenant, so a repeat across the upgrade is a new request.
