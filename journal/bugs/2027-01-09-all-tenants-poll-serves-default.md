# A poll by a token for all tenants served only the default one

**Found by** the independent check of permissions and tenants at 41c8fb7b.

**How it showed.** `write,tenant:*` never got other tenants' jobs unless it named them.

**Cause.** The guard was skipped for a caller that may do everything, but it also fills in the tenants.

**Fix.** `needsTenants` sends a request through the guard whenever its tenants follow from the token or a key.

**Test.** `TestTheEngineIsToldTheTenantsOfAWideCaller` in `internal/gateway`.

**Cost.** None.
