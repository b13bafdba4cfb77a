# A repeat revived a record that had expired

**Found by** the independent check of the connectors at 41c8fb7b.

**How it showed.** After a restart of connect in the middle of a batch, a record that had expired is delivered after a later one with the same key.

**Cause.** Any repeat renewed a message that nobody had taken.

**Fix.** Connectors publish with `no_renewal`.

**Test.** `TestKafkaGroups`.

**Cost.** A new field of a publication.
