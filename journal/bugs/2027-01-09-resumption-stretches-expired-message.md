# A resumption prolongs a message

**Found by.** The independent check of the core at 4b37015e. 41c8fb7b has it too.

**How it showed.** A suspended instance queued a result that ends a wait for a message. Then came that message, without a time to live, and seconds later a result that opens another wait for it. That wait took it.

**Cause.** The first wait really closes at the resumption, and the messages in line for it begin their time to live again then.

**Fix.** A stay has two ends: the real one, and the time of its cause. A wait that counts from before the real end goes by the cause (`messages/ttl_extension.go`).

Dating every departure at its cause would lose the messages of a loop with a job, which can go on only after the resumption. 676b87a1 extended a message without a time to live only behind another such, and a wait that a migration opens again then lost its messages.

**Test.** `TestAResumptionDoesNotProlongAMessageWithoutATimeToLive` and `TestAMigrationDuringASuspensionDoesNotProlongAMessageForALaterWait` in `internal/shard/overtaken_test.go`. `TestALoopWithAJobTakesAllTheMessagesOfItsSuspension` guards the loop.

**Cost.** A few bytes in a delayed departure. A delay of under 50 ms still prolongs the messages in line, as any lag did before.
