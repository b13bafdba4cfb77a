# A call to an open webhook moved a wait whose own needs a password

**Found by** the independent check of the connectors at 7f921593.

**How it showed.** The two waits shared a message. A call without credentials got 200, and moved the protected one.

**Cause.** An endpoint named only its own elements, and all others counted as having no connector.

**Fix.** [A connector takes only what names it](../2027-01-09-connectors-across-changes.md#a-message-names-its-receivers).

**Test.** `TestAnOpenWebhookMovesNoElementWhoseOwnNeedsAKey`.

**Cost.** A model can no longer rely on one connector's feeding another's element.
