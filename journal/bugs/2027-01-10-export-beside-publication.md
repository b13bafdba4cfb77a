# The export wrote nothing to a database that publishes all tables

**Found by** a check of a46fcb10 against real services. 41c8fb7b did not have it.

**Cause.** `millrace_export` had no primary key, so PostgreSQL refused to update it, with SQLSTATE 55000, which the exporter retried for good.

**Fix.** It has one, and so has `millrace_lost_events`, which erasures update. `REPLICA IDENTITY FULL` would have moved the failure to the subscriber, because `json` has no equality.

**Test.** `TestPostgresIsWrittenBesideAPublicationOfAllTables`.
