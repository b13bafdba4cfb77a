# A loop was minutes behind before its sender was refused

**How it showed.** A loop that takes 20 messages a second was 2,478 behind at the first refusal, which is 124 s of its work. No message was lost.

**Cause.** A mailbox refused only once 2,048 messages were in line, however slow the loop was. It refused nothing once the loop had been away for half their time to live.

**Fix.** The mailbox measures the loop's pace, and refuses a message that the loop would not reach within its time to live (`internal/shard/message_pace.go`). The line may
double for each half of that time for which the loop is away. Nothing is refused for a loop that stays away for all of that time, now or as a rule, so a worker that publishes to its own instance is never refused for good.

**Still open.** A worker that publishes two messages to its own loop in each job, and completes only once they are acknowledged, lengthens the line by one in each turn. Any bound on
the line would refuse it for good, and its instance would never move again. So it is only slowed. `TestALoopKeepsUpWithItsOwnWorker` in `internal/shard/message_loops_test.go` is expected to fail.
It also asserts that the worker is never refused for good, and that the loop takes as many messages as were acknowledged.

**The conflict.** After n turns, the loop has taken at most n + 1 messages, and 2n have been acknowledged. To keep the line within a bound, the engine must
therefore drop an acknowledged message, or refuse one until the loop takes another. The loop takes none before its job is completed, and the worker does not complete it while it is refused.
So a bounded queue, no loss of acknowledged messages and the instance's progress cannot all hold.

**Test.** `TestALoopKeepsUpWithItsSenderOrTheSenderIsRefused` and `TestALoopWithLongTurnsDoesNotFallEverFurtherBehind` in `internal/shard/message_loops_test.go` fail without the fix. The original reproduction now holds.

**Cost.** Senders are refused sooner, and a worker's burst to its own loop waits for half a time to live each time that it doubles the line. After a refusal the line is kept until
the loop's next turn, an accepted retry, or the end of the dedup window, even if the instance has ended. Another sender's message counts as that retry, so beside one, a worker that backs off for a whole time to live
beyond `Retry-After` lets the line expire. Nothing is refused before a loop's second turn, when it has no pace yet. A consumer's record has three new fields.

**Review.** A worker that backed off for longer than `Retry-After` lost its loop's line, and a loop with turns longer than the time to live had its senders refused and took ever older messages. Both are mended
(`TestALineOutlastsAnyBackOffOfItsLoopsWorker`, `TestALoopWhoseTurnsOutlastTheTimeToLiveHasNoSenderRefused`). `TestMessagesDoNotExpireWhileTheirLoopsWorkerIsRefused` had been weakened, and again allows only one retry.
Another independent review read those two mends, compared that test with its first version, in which the retries and the bound are the same, and ran the tests of the package.
