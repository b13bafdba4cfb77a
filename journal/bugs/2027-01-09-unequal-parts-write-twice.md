# Exporters with unequal parts both ran

**Found by** the independent check of the connectors at 41c8fb7b.

**How it showed.** Two Kafka exporters that begin together with different numbers of parts are both let in, and write events twice.

**Cause.** Another copy's start record was passed over unread.

**Fix.** Until a cursor is stored, the first start record decides what the topic is for.

**Test.** `TestKafkaConnectors`.

**Cost.** None.
