# A group committed the records of a process that was held back

**Found by** the independent check of the connectors at 41c8fb7b.

**How it showed.** If connect restarts while a shard is down, or a secret is missing for a moment, another process of the same topic and group commits the records of the process that is held back.

**Cause.** Only a broken route of the same process and spelling stopped a subscription, and an incomplete census broke some routes.

**Fix.** A subscription runs only while no live route that may share its topic and group is broken. No route depends on the census any more.

**Test.** `TestKafkaGroups`, `TestEveryRecordAndEventIsAccountedForThroughChangesAndFaults`.

**Cost.** One broken process stops the others of its group, and `/problems` says so.
