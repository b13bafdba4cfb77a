# An input from before the upgrade is taken twice after a migration

**Found by** the independent check of the last fixes at 8140fc2f. 41c8fb7b does it too.

**How it showed.** Two versions wait at one webhook for the messages A and B, so 41c8fb7b stores a call under both. An instance takes A, the cluster is upgraded, and the instance is migrated to a version with B. Its next wait takes the same call again.
A call from after the upgrade is taken once.

**Cause.** Probably, the two messages of that release do not name each other as alternatives, so nothing says that they are one input.

**What that left.** No fix was tried.

**Fix.** That migration is refused. See [the decision](../2027-01-10-fixed-identity-and-route.md).

**Test.** `e2e/testdata/upgrade/old_input_taken_twice_after_migration.py`, through a real upgrade.

**Cost.** Renaming a message takes two migrations.
