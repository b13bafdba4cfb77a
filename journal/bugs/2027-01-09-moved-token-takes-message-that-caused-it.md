# A second move of a token revived the message that had led to its wait

**Found by** the independent check of the operator's tools at 954f2048. `41c8fb7b` had it in 13 of 30 instances.

**How it showed.** A child took a message without a time to live, and its parent went on to wait for the same name and key. Seconds later, two modifications moved that token onto its own element. All 30 instances took the message.

**Cause.** Leaving a wait prolongs the messages that were alive while it was open. The first wait counts from the time of the message, and only its own past kept that out. The wait that a modification opens has another past.

**Fix.** An instance's stays keep the past of their waits, also through a migration, and prolong no message in it (`internal/shard/messages/ttl_extension.go`).

**Test.** `TestRepairsDoNotReviveTheMessageThatHasLedToAWait` in `internal/shard/resumption_test.go` fails without the fix.

**Cost.** Up to 16 keys in the row of an instance's stays.
