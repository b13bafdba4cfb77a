# A migrated wait took the copies for another process

**Found by** the independent check of the connectors at 7f921593.

**How it showed.** It took three records again when a second consumer group was deployed.

**Cause.** A wait that a migration had kept took every message that did not name it.

**Fix.** [A connector takes only what names it](../2027-01-09-connectors-across-changes.md#a-message-names-its-receivers). An instance also notes each record that it takes.

**Test.** `TestAMigratedWaitTakesNoCopyForAnotherProcess`.

**Cost.** A small row for each record that a wait takes.
