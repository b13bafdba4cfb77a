# A new list of brokers split a consumer group

**Found by** the independent check of the connectors at 41c8fb7b.

**How it showed.** A new version that adds a broker to its bootstrap servers shares the group with the old version, which commits about half the records without starting their instances.

**Cause.** Subscriptions were told apart by the text of their servers.

**Fix.** They go by Kafka's cluster id, the topic and the group.

**Test.** `TestKafkaGroups`.

**Cost.** One more connection and one request a second for each set of connection settings.
