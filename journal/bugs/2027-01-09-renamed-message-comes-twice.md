# A migrated instance took records again under a new name

**Found by** the independent check of the connectors at 41c8fb7b.

**How it showed.** An instance that is migrated to a version with a renamed message takes the last hour's records again.

**Cause.** Each record was published under both names, and nothing tied the copies together.

**Fix.** Each copy names the others, and an instance that has taken one declines the rest.

**Test.** `TestAMigratedInstanceTakesEachCallOnce`.

**Cost.** A small row in the instance's annex for each such message.
