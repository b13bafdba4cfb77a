# Behind a wait that a timer opened, a signal overtakes an acknowledged message

**How it showed.** A timer opened a message wait while the key's shard was down. A message and then a signal were acknowledged while the instance's shard was down. The instance took the message, missed the signal, and waits for ever. The check of the promises found the same with a second message that has no time to live, on links of 103 ms and with no outage.

**Cause.** No request is held for a wait that a timer opens, so the mailbox can acknowledge a message without knowing of its taker. See [the rule for acknowledgements](2027-01-02-acknowledgements.md).

**Still open.** No fix has been tried yet. A publication that finds no taker could ask every shard whether it has an unconfirmed wait for that mailbox, if a deployed model lets a timer open one. The questions must be batched, or their cost breaks P9.

**Test.** `TestASignalDoesNotOvertakeAMessageForAWaitThatATimerOpened` in `internal/shard/known_issues_test.go` is expected to fail, and so is its neighbour for two messages.
