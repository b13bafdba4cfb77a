# An erased instance stayed active in the feed and the export

**Found by** an evaluation of a46fcb10 from a user's side.

**How it showed.** 64 shipments were cancelled and erased beside a healthy exporter. The engine had 40 active ones, `millrace_instances` had 100 with their variables, and no loss was flagged.

**Cause.** The feed reads events from the journals, and passed over those of an erased one. The erasure itself was no event.

**Fix.** An erasure leaves a tombstone, from which the feed gives the first event, the last, and `INSTANCE_ERASED`. See [the design](../2027-01-10-erasure-and-retention-in-the-feed.md).

**Tests.** `TestAnErasureReachesEachReaderWithTheFinalState` and `TestPostgresDropsTheDataOfAnErasedInstanceWheneverItReads`.

**Cost.** A row of about 40 bytes for each erased instance, for the retention. Kafka's earlier records cannot be changed.
