# An instance took a message that was older than the one which had started it

**How it showed.** A message was buffered, a process was deployed that starts on its name and then waits for it, and a second message was published.
The new instance took the second and then the first.

**Cause.** The start passed over the first message, which could not start the process, and nothing recorded that.

**Fix.** A start records its position as any other delivery does, and the instance counts as having overtaken all before it. Other
instances can still take the older message.

**Test.** `TestAnInstanceGetsNoMessageOlderThanTheOneThatStartedIt` in `internal/shard/message_repairs_test.go`, which fails without the fix.
In the original reproduction the instance now has only the second message.

**Cost.** One small row for each instance that a message with a correlation key starts.

**Review.** Once the starting message had been deleted, the older one was [hidden from other instances too](2027-01-02-older-message-hidden.md), which is mended. The test fails without the fix, and the original reproduction holds.
