# A message in the inbox keeps a suspended instance from migrating again

**Found by.** The independent check of the core at 4b37015e.

**How it showed.** After a migration to another process, a suspended instance with an unrelated message in its inbox refused further migrations.

**Cause.** Opening a message wait paused the instance, so that it would look at its inbox after the resumption. It then counted as in the middle of a run.

**Fix.** It looks at once, and pauses only if a message has a taker.

**Test.** `TestAMessageInTheInboxDoesNotKeepASuspendedInstanceFromMigrating` in `internal/shard/overtaken_test.go`.

**Cost.** None.
