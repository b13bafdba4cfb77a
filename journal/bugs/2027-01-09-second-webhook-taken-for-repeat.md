# A call reached nobody, because another webhook had stored its message id

**Found by** the independent check of the connectors at 5a76a3cc, which had caused it.

**How it showed.** One event was posted to two ids. Both calls got 200, and the second's process got nothing.

**Cause.** The first message shut out other connectors, and only Kafka's groups asked for copies.

**Fix.** Every message with a derived id asks for one, also for another connector of the same process.

**Test.** `TestTwoWebhooksMayGiveOneMessageID`.

**Cost.** A small row for each such message that a wait takes. Within one process, the second call still counts as a repeat if that was deployed between the two.
`TestAMovedWebhookMayGiveAMessageIDFromBeforeItsDeployment` is expected to fail.
