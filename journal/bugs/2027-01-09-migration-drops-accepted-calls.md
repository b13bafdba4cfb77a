# A migration lost the calls that had been accepted before it

**Found by** the independent check of the connectors at 5a76a3cc, which had caused it.

**How it showed.** The new version had another webhook id or process id.

**Cause.** The buffered messages did not name its connector.

**Fix.** A message from before a migration that does not name the present connector goes by the former.

**Test.** `TestAMigrationKeepsOnlyTheEarlierCallsOfTheOldWebhook`.

**Cost.** A read of the journal for such an offer.
