# An older version's wait without a connector gets no calls

**Found by** the independent check of the connectors at 0a9e454c.

**How it showed.** The version had a webhook's wait and then a plain one for the same message. Once a new version had changed the key, only the first got its call.

**Cause.** An older version's message is kept from all elements without a connector, so that they get no input twice.

**Fix.** None has been tried. The message could be open to a model that has one of its receivers' connectors.

**Test.** `TestAnOlderVersionsWaitWithoutAConnectorGetsItsCalls`, which is expected to fail.

**Cost.** None.
