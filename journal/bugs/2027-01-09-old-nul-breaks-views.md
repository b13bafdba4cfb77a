# A row of the first release broke the views

**Found by** the independent check of the connectors at 41c8fb7b.

**How it showed.** One row with NUL from the previous release's exporter makes queries of millrace_variables fail after the upgrade.

**Cause.** Only new rows had NUL replaced.

**Fix.** The exporter mends the old rows once, beside its work.

**Test.** `TestPostgresMendsTheRowsOfTheFirstRelease`.

**Cost.** Two reads of the whole table after the upgrade.
