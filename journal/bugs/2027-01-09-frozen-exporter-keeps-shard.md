# A frozen exporter kept its shard

**Found by** the independent check of the connectors at 41c8fb7b.

**How it showed.** A PostgreSQL exporter that freezes during its COPY keeps its cursor for as long as it is frozen, and no other takes over.

**Cause.** PostgreSQL's limit on idle transactions does not cover a session that waits for the data of a `COPY`.

**Fix.** A page is one `INSERT` with arrays, during whose arrival the session counts as idle. Every transaction has the limit.

**Test.** `TestPostgresTakesACursorFromACopyThatStallsInAPage`. The check's own script freezes the exporter until it finds its session active, and the fix
has removed that state: none of 112 freezes did, so it never starts its second exporter. `TestPostgresIsWrittenBesideAnExporterThatFreezesInAPage` needs no luck.
It freezes a real exporter once a relay has passed a part of a page, sees that its transaction is open, and requires that a second exports everything.
With the program of 41c8fb7b that had not happened after two minutes. Now it takes 33 s.

**Cost.** An `INSERT` may be slower than a `COPY`. That was not measured.
