# A migration makes a token count from later

**Found by.** The independent check of the core at 4b37015e.

**How it showed.** A suspended instance was owed a message, and was migrated to another process. The wait behind that message missed a signal from before the migration.

**Cause.** The migration opened the message wait again, with its own cause.

**Fix.** The new wait keeps the cause of the old one for its token.

**Test.** `TestAMigratedTokenKeepsItsTime` in `internal/shard/token_contexts_test.go`.

**Cost.** None.
