# The export exited under a role that may not create tables

**Found by** a check of a46fcb10 against real services.

**Cause.** Each start ran `CREATE TABLE IF NOT EXISTS`, which needs the right even if the table exists.

**Fix.** Each step of the schema looks first.

**Test.** `TestPostgresIsWrittenByARoleThatMayCreateNothing`.
