# A held signal throw sent other variables after a migration

**Found by** an independent check of `7db3989f`.

**How it showed.** The receiver got the instance's whole `customer`, which neither version sends, and not the `port` that had been evaluated.

**Cause.** The throw fetched the names of its present element's mappings, through the outer scopes.

**Fix.** It fetches those of the mappings that were evaluated, as in [migrated-job-gets-wrong-secret](2027-01-10-migrated-job-gets-wrong-secret.md). So does a compensation handler's call after its start listeners.

**Cost.** Nothing more.

**Test.** `TestAHeldThrowSendsWhatItEvaluatedBeforeAMigration` in `internal/process`.
