# Monitors and polls ignored the tenant that a request named

**Found by** the independent check of permissions and tenants at 41c8fb7b.

**How it showed.** A monitor's counts and definitions, and a poll for `ASSIGNED`, had all tenants.

**Cause.** A monitor's rule had no scope, and a poll's list replaced the header.

**Fix.** A named tenant gives the monitor a scope, and narrows `ASSIGNED`. `/metrics` and `/api/v1/timers` still ignore the header.

**Test.** `TestTheEngineIsToldTheTenantsOfAWideCaller` in `internal/gateway`.

**Cost.** None.
