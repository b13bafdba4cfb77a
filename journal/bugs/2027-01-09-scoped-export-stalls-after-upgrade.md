# An export of one process stopped for good after the upgrade

**Found by** the independent check of the connectors at ea5388cd.

**How it showed.** An exporter with `read:PROCESS` that was behind at the upgrade exited with a duplicate key.

**Cause.** The old feed gave the early events of a migrated instance at their own commits, and the new one gives them at the migration.

**Fix.** An export that is limited to some processes passes over an event that it has with the same type and time. After a loss it looks at rows of any age.

**Test.** `TestPostgresPassesOverWhatAMigrationBringsAgain`.

**Cost.** One more look-up for each event of such an export. The Kafka export still writes those events twice.
