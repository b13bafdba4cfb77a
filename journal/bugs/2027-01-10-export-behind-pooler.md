# The export exited behind PgBouncer

**Found by** a check of a46fcb10 against real services, with PgBouncer 1.18 in transaction mode.

**Cause.** pgx names its statements, and the next transaction had another session.

**Fix.** The default mode is `describe_exec`, which costs one more round trip for each statement.

**What failed.** `cache_describe` came first, because it saves that round trip. Both tests of a copy that stalls inside a page then hung for good. That mode, like `exec`, sends the data right behind the statement, and PostgreSQL's limit on a silent transaction stops running at the statement.

**Test.** `TestPostgresIsWrittenWithoutNamedStatements`. The fix was also run behind PgBouncer 1.18.
