# A removed connector still moved the new version's wait

**Found by** the independent check of the connectors at 7f921593.

**How it showed.** A call to the old version's open webhook was answered as unmatched, and moved an instance of the new one.

**Cause.** A receiver stood for its element in all later versions.

**Fix.** [A connector takes only what names it](../2027-01-09-connectors-across-changes.md#a-message-names-its-receivers). An element without one takes nothing that is sent only for a version without instances.

**Test.** `TestARemovedConnectorMovesNoWaitOfALaterVersion`.

**Cost.** None.
