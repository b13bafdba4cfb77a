# A wait without a connector lost records in a process that a connector starts

**Found by** the independent check of the connectors at 5a76a3cc, which had caused it.

**How it showed.** Beside a second group, instances got 1, 4 and 5 of five records.

**Cause.** The start overtook the originals, and the copies were for connectors alone.

**Fix.** A model that has a connector for a message takes that only as it was published for its own process, also at its elements without one.

**Test.** `TestAWaitBesideAConnectorTakesOnlyItsOwnProcessesCopies`.

**Cost.** Such elements get nothing from other processes' connectors.
