# A migrated wait got nothing once its old version was deleted

**Found by** the independent check of the connectors at 7f921593.

**How it showed.** A minute after the deletion, calls got 200 and never arrived.

**Cause.** The wait keeps its old name and key, but the census counts an instance under its present version.

**Fix.** The census also says which processes have migrated instances. Their deleted versions go on getting messages.

**Test.** `TestADeletedVersionIsServedWhileItsProcessHasAMigratedInstance`.

**Cost.** Those messages are stored for longer. A wait whose new version has both another message and another webhook id or topic is still not served, since no input has both. Leave it out of the migration's mapping, which opens it anew.
`TestAMigratedWaitIsServedAlthoughItsMessageAndWebhookHaveChanged` is expected to fail.
