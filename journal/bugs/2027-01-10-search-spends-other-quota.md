# A search spent another tenant's quota

**Found by** an independent check of `7db3989f`.

**How it showed.** Searches that a token of two tenants had filtered to one were refused for the other's quota, and used it up.

**Cause.** A search was charged to all the tenants of its scope.

**Fix.** It is charged to those that its conditions on the tenant or the definition admit. If they admit none, all pay.

**Cost.** None.

**Test.** `TestASearchIsChargedToTheTenantsThatItIsLimitedTo` in `internal/shardhost/quota`.
