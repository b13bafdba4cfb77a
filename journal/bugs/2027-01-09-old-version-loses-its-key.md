# An older version lost its key, condition and variables

**Found by** the independent check of the connectors at 41c8fb7b.

**How it showed.** If a new version correlates the same message by another key, calls and records for the older version's waits are acknowledged and never arrive.

**Cause.** A route was dropped whenever a newer one had its message's name.

**Fix.** All routes are planned, and a message names its receivers. See [the decision](../2027-01-09-connectors-across-changes.md).

**Test.** `TestEachVersionHasItsOwnKey`, `TestEachVersionHasItsOwnConditionAndVariables`.

**Cost.** A publication and a stored message can have receivers. A wait that is excluded costs an offer.
