# A compressed backlog filled the memory

**Found by** the independent check of the connectors at 41c8fb7b.

**How it showed.** A backlog that compresses well takes connect to well over 1 GiB, where about 32 MiB of records are promised.

**Cause.** The limits of a fetch count compressed bytes.

**Fix.** The client may unpack 8 MiB for each poll, and fetches the rest again.

**Test.** `TestKafkaGroups`.

**Cost.** Well compressed batches are fetched more than once.
