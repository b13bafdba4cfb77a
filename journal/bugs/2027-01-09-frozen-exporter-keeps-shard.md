# A frozen exporter kept its shard

**Found by** the independent check of the connectors at 41c8fb7b.

**How it showed.** A PostgreSQL exporter that freezes during its COPY keeps its cursor for as long as it is frozen, and no other takes over.

**Cause.** PostgreSQL's limit on idle transactions does not cover a session that waits for the data of a `COPY`.

**Fix.** A page is one `INSERT` with arrays, during whose arrival the session counts as idle. Every transaction has the limit.

**Test.** `TestPostgresTakesACursorFromACopyThatStallsInAPage`.

**Cost.** An `INSERT` may be slower than a `COPY`. That was not measured.
