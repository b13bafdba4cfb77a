# Behind a wait that a timer opened, a signal overtakes an acknowledged message

**How it showed.** A timer opened a message wait while the key's shard was down. A message and then a signal were acknowledged while the instance's shard was down. The instance took the message, missed the signal, and waits for ever. The check of the promises found the same with a second message that has no time to live, on links of 103 ms and with no outage.

**Cause.** No request is held for a wait that a timer opens, so the mailbox can acknowledge a message without knowing of its taker. See [the rule for acknowledgements](../2027-01-02-acknowledgements.md).

**Fix.** Each shard lists the mailboxes that may not have heard of one of its waits (`shard/message_horizon.go`). At first this applied only to the names for which a timer can lead to a wait, and [now it applies to all](2027-01-02-unacknowledged-wait.md).
A publication that has not been taken waits until no shard lists its mailbox. It is then repeated, and waits for the offers that were made meanwhile. A correlation is not refused before then either.
A node asks in rounds, each for all its requests, so a shard's work does not grow with the traffic.

**Test.** `TestAMessageForAWaitThatATimerOpenedIsTakenBeforeItIsAcknowledged` and its neighbours in `internal/testing/sim/horizon_test.go`, and `TestNothingOvertakesAMessageForAWaitThatATimerOpened` in `internal/shard`, fail without the fix. The reproduction now gets 504 during the outage, and its instance completes.

**Cost.** A publication that is not taken takes two more commits and a round, and is [unknown while any shard is down](2027-01-02-early-message-needs-all-shards.md). A node begins a round at most once a millisecond for each shard.
Every wait for a key on another shard writes and deletes one more row. Commands, receipts and mailboxes have new fields.

**Review.** Three things broke, and are mended. The analysis missed a wait behind a buffered message for the process's own event subprocess. A node that had missed a deployment did not ask, so each shard now keeps those names with its start events and tells the node, for two more reads of a row (`TestANodeThatHasMissedADeploymentStillAsksEveryShard`).
Publications that waited for one dead shard had starts refused on all the others, and now have a bound of their own (`TestPublicationsThatWaitForAShardCrowdOutNoOtherRequest`).
Otherwise the analysis, which has since been deleted, held against what random models do, and rounds held across pages and splits, under a count of their queries, and with a standing clock. Restores were not tried.
Another independent review read the mends for requests that could hang. Each wait for the horizon ends at its request's deadline, and a listed wait depends only on answers to offers, which no publication holds up.
