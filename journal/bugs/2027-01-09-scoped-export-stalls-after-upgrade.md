# An export of one process stopped for good after the upgrade

**Found by** the independent check of the connectors at ea5388cd.

**How it showed.** An exporter with `read:PROCESS` that was behind at the upgrade exited with a duplicate key.

**Cause.** The old feed gave the early events of a migrated instance at their own commits, and the new one gives them at the migration.

**Fix.** An export that is limited to some processes passes over an event that it has with the same type and time. After a loss it looks at rows of any age.

**Test.** `TestPostgresPassesOverWhatAMigrationBringsAgain`.

**Cost.** One more look-up for each event of such an export.

## Kafka

The Kafka export wrote those events twice. While it has a cursor that has not caught up since the earlier release, it now reads its topic once at each start, and passes over what that has. `TestAKafkaExportPassesOverWhatAMigrationBringsAgainAfterTheUpgrade` shows it. That costs the right to read the topic, and memory for each active instance.

## Other readers

Any other reader of some processes got those events twice, and the feed cannot tell which reader would. One that passed them before the migration did not get them, one that passed them afterwards did, and 41c8fb7b gave both the same cursor.
So the feed now refuses such a page with 409, unless the reader says that it passes over repeats. See [the design](../2027-01-10-answers-that-do-not-mislead.md). `TestAReaderThatLagsAcrossTheUpgradeGetsNoEventTwice` shows it.
