# Renaming a Kafka start event's message lost the rest of a batch

**Found by** the independent check of the connectors at 5e338119.

**How it showed.** 2,000 records were committed, and 8 instances started. 41c8fb7b did the same, except after a crash.

**Cause.** A batch is planned once, but a shard looked up what each message starts when it stored it.

**Fix.** A publication names the versions that it starts, as a plain start does. So every attempt makes the same writes with the same effect. It is refused if one has been deleted, unless it is a repeat, and the record then goes to the process's successor. The note records that successor, and the partition stops if it changes again while records are in doubt. Refusing every publication whose name starts nothing was weighed and not built: that refusal ends with a rollback, so a later repeat would start a second instance. A suspended process's instances are created suspended, as before.

**Test.** `TestKafkaStartsAcrossDeployments` and `TestAMessageStartsTheVersionThatItNames`.

**Cost.** `Publish.starts`. The role `publish` can now start an older version that is not deleted, as `start` always could. Messages without a key whose name no longer starts anything pass through one shard for the rest of the batch.
