# A narrower token moved the cursors past other processes' events

**Found by** the independent check of leads at 41c8fb7b.

**How it showed.** An exporter whose token reads one process is accepted by the database of a full export, and moves its cursors past the other processes' events for good.

**Cause.** Only tenants were compared.

**Fix.** As for [export-passes-tenants](2027-01-09-export-passes-tenants.md).

**Test.** `TestPostgresRefusesACopyThatMaySeeOtherEvents`.

**Cost.** None beyond that.
