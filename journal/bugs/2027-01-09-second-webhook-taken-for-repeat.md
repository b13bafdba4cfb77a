# A call reached nobody, because another webhook had stored its message id

**Found by** the independent check of the connectors at 5a76a3cc, which had caused it.

**How it showed.** One event was posted to two ids. Both calls got 200, and the second's process got nothing.

**Cause.** The first message shut out other connectors, and only Kafka's groups asked for copies.

**Fix.** Every message with a derived id asks for one, also for another connector of the same process. At first the shard told two
webhooks apart only if both senders knew the same versions, so a deployment between the calls still lost the second. Now a stored
message stands for a repeat if the two have a connector in common, or if it reaches all of the repeat's receivers. For that, each
receiver says since which version it exists. A third webhook's call gets a copy of the copy.

**Test.** `TestTwoWebhooksMayGiveOneMessageID`, `TestAMovedWebhookMayGiveAMessageIDFromBeforeItsDeployment` and `TestThreeWebhooksOfOneProcessMayGiveOneMessageID`.

**Cost.** A small row for each such message that a wait takes. A process that has taken a message does not get its name, key and id
again from another webhook, just as it does not from the API.
