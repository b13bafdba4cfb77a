# The first release's exporter filed all events under the default tenant

**Found by** the promise check of 2027-01-08.

**How it showed.** The first release's exporter, left running after an upgrade, files every tenant's events under the default tenant.

**Cause.** `tenant_id` had a default.

**Fix.** It has none, so the database refuses that exporter, and the rows that it wrote are mended. Withholding tenants from readers that do not ask for them would have broken those of 41c8fb7b.

**Test.** `TestPostgresMendsTheRowsOfTheFirstRelease`.

**Cost.** None. It holds from the first start of the new exporter.
