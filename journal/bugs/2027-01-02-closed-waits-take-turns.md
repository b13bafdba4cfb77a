# Waits that had closed took turns in a key's line, and kept a message from an open one

**How it showed.** Random models with many waits on one key ran through shards whose envelopes were reordered and repeated. In 11 of 4,700 runs the envelopes never came to rest.
In those that were read, a buffered message was offered to two or three closed waits in turn, and never to the open wait behind them.

**Cause.** The opening of a wait carries the unconfirmed openings of the instance's earlier waits at that key. It is sent again while a message may be owed to it, and each time it put those waits back at the front of the line, although they had closed.
Each takes a round trip to remove. The test network sends everything again after each round trip. A node does so after 500 ms, so there it takes many such waits or a slow link. It has not been seen on nodes.

**Fix.** When an instance's shard answers an offer to a closed wait, it also puts that answer in the place of the wait's opening, in the updates that carry it (`replaceCarriedOpenings` in `internal/shard/message_wait.go`).
To the mailbox that is only a repeat of the answer. Like the opening itself, this looks at 64 of the instance's unconfirmed updates, so one that has more can still be held up.

**Test.** `TestWaitsThatHaveClosedDoNotKeepAMessageFromALaterOne` in `internal/shard` fails without the fix. All 11 runs pass with it.

**Cost.** An offer to a closed wait costs one scan of the outbox. No format changes.

**Review.** A review saw the test fail without the fix, and found no fault. The rewritten row keeps its key, its serial number and its barrier, and no count depends on the updates that it carries.
A confirmation of the old copy deletes it, which is safe because the closing has a row of its own. The leader reads each repeat from the row.
One model with six waits on a key ran in 3,000 random orders, with restarts, lost confirmations and late copies of old envelopes. No message was lost, doubled or out of order. Splits and lost writes were not run.
