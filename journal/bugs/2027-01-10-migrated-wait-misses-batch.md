# A migrated wait missed the Kafka records that were under way

**Found by** an independent check with Kafka and three real nodes, in which a consumer was catching up while its instances were migrated.

**How it showed.** One version gave an event another id, and the next another group. Nine of twelve instances missed 16 to 19 of 446 records, although every version accepted all.

**Cause.** A batch names the connectors that were deployed when it was fetched. A later version's event was recognised by its id or its connector. Its former self counted only
for messages that were stored before the migration, and only under the same id.

**Fix.** The former event also counts if the sender did not know the migration's target. It is the one with the same id, or else the only one of the same route that the target lacks.

**Test.** `TestAnInputThatIsUnderWayReachesAWaitThatIsMigratedMeanwhile`.
