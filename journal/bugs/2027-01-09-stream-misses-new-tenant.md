# A stream for all tenants got a new tenant's jobs late

**Found by** the independent check of permissions and tenants at 41c8fb7b.

**How it showed.** The first job came after 59 s.

**Cause.** A poll lists the tenants once.

**Fix.** A poll for all ends empty once there is another tenant, and the next one has it.

**Test.** `TestAPollForAllTenantsEndsWhenItLacksOne` in `internal/cluster/dispatch`.

**Cost.** None.
