# A large record could not become a dead letter

**Found by** the independent check of the connectors at 41c8fb7b.

**How it showed.** A record that is refused for its size is too large for the dead letters' producer too, so it stops its partition.

**Cause.** The producer of dead letters had the default limit of 1 MiB.

**Fix.** It allows any record that the consumer can read, and sends large ones alone.

**Test.** `TestKafkaGroups`.

**Cost.** None.
