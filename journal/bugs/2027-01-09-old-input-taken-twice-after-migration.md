# An input from before the upgrade is taken twice after a migration

**Found by** the independent check of the last fixes at 8140fc2f. 41c8fb7b does it too.

**How it shows.** Two versions wait at one webhook for the messages A and B, so 41c8fb7b stores a call under both. An instance takes A, the cluster is upgraded, and the instance is migrated to a version with B. Its next wait takes the same call again.
A call from after the upgrade is taken once.

**Cause.** Probably, the two messages of that release do not name each other as alternatives, so nothing says that they are one input.

**Still open.** No fix was tried.

**Test.** `e2e/testdata/open/upgrade/old_input_taken_twice_after_migration.py` is expected to fail.

**Cost.** None.
