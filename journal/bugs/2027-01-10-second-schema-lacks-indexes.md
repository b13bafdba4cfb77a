# A second export lacked four indexes

**Found by** a check of a46fcb10 against real services.

**Cause.** `to_regclass` found the first export's objects further along the search path.

**Fix.** The schema is made with only the current schema in the path. Existing exports get the missing indexes at their next start.

**Test.** `TestPostgresGivesASecondSchemaAllIndexes`.
