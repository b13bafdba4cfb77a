# A resumption prolongs a message

**Found by.** The independent check of the core at 4b37015e. 41c8fb7b has it too.

**How it showed.** A suspended instance queued a result that ends a wait for a message. Then came that message, without a time to live, and seconds later a result that opens another wait for it. That wait took it.

**Cause.** The first wait really closes at the resumption, and the messages in line for it begin their time to live again then.

**Still open.** Dating the departure at its cause would lose messages whose loop could only go on after the resumption. 676b87a1 extended a message without a time to live only behind another such. A wait that a migration opens again then lost its messages, which is worse. Each stay would need a second end, for such messages alone.

**Test.** `TestAResumptionDoesNotProlongAMessageWithoutATimeToLive` in `internal/shard/overtaken_test.go` is expected to fail.
