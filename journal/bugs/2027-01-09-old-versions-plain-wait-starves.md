# An older version's wait without a connector gets no calls

**Found by** the independent check of the connectors at 0a9e454c.

**How it showed.** The version had a webhook's wait and then a plain one for the same message. Once a new version had changed the key, only the first got its call.

**Cause.** An older version's message is kept from all elements without a connector, so that they get no input twice.

**Fix.** A receiver lends its message to the elements of its own model that have no connector. They get it with its variables, and
not if the instance has taken the input under another message. See [the rule](../2027-01-09-connectors-across-changes.md#one-rule).

**Test.** `TestAnOlderVersionsWaitWithoutAConnectorGetsItsCalls` and `TestAnInstanceTakesOnceWhatItsConnectorAccepts`.

**Cost.** Such a wait looks through its model's elements for each offer.
