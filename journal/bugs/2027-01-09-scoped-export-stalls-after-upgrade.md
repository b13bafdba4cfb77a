# An export of one process stopped for good after the upgrade

**Found by** the independent check of the connectors at ea5388cd.

**How it showed.** An exporter with `read:PROCESS` that was behind at the upgrade exited with a duplicate key.

**Cause.** The old feed gave the early events of a migrated instance at their own commits, and the new one gives them at the migration.

**Fix.** An export that is limited to some processes passes over an event that it has with the same type and time. After a loss it looks at rows of any age.

**Test.** `TestPostgresPassesOverWhatAMigrationBringsAgain`.

**Cost.** One more look-up for each event of such an export.

## Kafka

The Kafka export wrote those events twice. While it has a cursor that has not caught up since the earlier release, it now reads its topic once at each start, and passes over what that has. `TestAKafkaExportPassesOverWhatAMigrationBringsAgainAfterTheUpgrade` shows it. That costs the right to read the topic, and memory for each active instance.

## Still open

Any other reader of some processes, as the old exporter is, gets those events twice. No fix is possible in the feed. A reader that passed them before the migration did not get them, one that passed them afterwards did, and 41c8fb7b gave both the same cursor. To leave them out would lose them for the first. `TestAReaderThatLagsAcrossTheUpgradeGetsNoEventTwice` is expected to fail.
