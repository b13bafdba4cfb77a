# A request overtook an acknowledged message at a migrated instance

**How it showed.** It was found by reading. Two instances of one process waited at one mailbox, and one was migrated to another process. Before the mailbox heard of that, the other took a message, whose publication was acknowledged.
The message was new to the second process, but a later cancellation ended the migrated instance before it had taken it.

**Cause.** A publication is acknowledged on the receipt of its offer, before the mailbox's rows show that the message was taken. `handOver` then held the message for the new process.
The mailbox assumed that a held message is unacknowledged, so it told the new wait that nothing was owed to it.

**Fix.** A consumer remembers the last position that was handed over to it (`handed_through`). The messages up to there stay held, but they count as owed, and their runs count as late.
They must stay held because one without a time to live could otherwise expire although it had a taker.

**Test.** `TestAMigratedInstanceTakesAMessageThatWasAcknowledgedBeforeItsHandOver` in `internal/shard/message_handover_test.go` fails without the fix in two of its three orders.

**Cost.** Requests to such an instance also wait for the messages that were handed over and are in fact unacknowledged.
