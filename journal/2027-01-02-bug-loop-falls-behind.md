# A loop was minutes behind before its sender was refused

**How it showed.** A loop that takes 20 messages a second was 2,478 behind at the first refusal, which is 124 s of its work. No message was lost.

**Cause.** A mailbox refused only once 2,048 messages were in line, however slow the loop was. It refused nothing once the loop had been away for half their time to live.

**Fix.** The mailbox measures the loop's pace, and refuses a message that the loop would not reach within its time to live (`internal/shard/message_pace.go`). The line may
double for each half of that time for which the loop is away. So it is bounded for a loop whose turns are, and a worker that publishes to its own instance is never refused for good.

**Still open.** A worker that publishes two messages to its own loop in each job, and completes only once they are acknowledged, lengthens the line by one in each turn. Any bound on
the line would refuse it for good, and its instance would never move again. So it is only slowed. `TestALoopKeepsUpWithItsOwnWorker` in `internal/shard/known_issues_test.go` is expected to fail.

**Test.** `TestALoopKeepsUpWithItsSenderOrTheSenderIsRefused` and `TestALoopWithLongTurnsDoesNotFallEverFurtherBehind` in `internal/shard/message_loops_test.go` fail without the fix. The original reproduction now holds.

**Cost.** Senders are refused sooner, and a worker's burst to its own loop waits for half a time to live each time that it doubles the line. A worker that then stays away for a whole time to live
beyond `Retry-After` lets the line expire. Nothing is refused before a loop's second turn, when it has no pace yet. A consumer's record has two new fields.
