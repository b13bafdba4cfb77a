# A token with an empty tenant ended a node

**Found by** the independent check of permissions and tenants at 41c8fb7b.

**How it showed.** One idle poll ended a node if its OIDC token listed an empty tenant beside `<default>`.

**Cause.** Invalid ids were kept in a token's list, in the belief that they name no tenant. But in a request the empty text is the default tenant, so a poll stood in that tenant's line, or stood there twice.

**Fix.** A token's tenants are an `api.TenantSet`, which can hold only valid and distinct ids, and tells none, the default and all apart. A token with none has no role. Requests and stored scopes keep their lists.

**Test.** `TestTheClaimsOfAnOIDCTokenLimitItToTenants` in `internal/security/auth`. It used to expect that the empty id is kept.

**Cost.** None.
