# One record ended an instance and started another

**Found by** the independent check of the connectors at 5a76a3cc, which had caused it.

**How it showed.** The start event had no connector, the wait had one, and a second group read the topic.

**Cause.** The wait took its group's copy, and the start the other's original.

**Fix.** A model that has a connector for a message takes that only as it was published for its own process, also at its elements without one.

**Test.** `TestAStartBesideAConnectorTakesNoOtherProcessesRecord`.

**Cost.** Such elements get nothing from other processes' connectors.
