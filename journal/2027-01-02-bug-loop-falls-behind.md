# A loop is minutes behind before its sender is refused

**How it showed.** A loop that takes 20 messages a second was 2,478 behind at the first refusal, which is 124 s of its work. No message was lost.

**Cause.** A mailbox refuses only once 2,048 messages are in line and the first has outlived its own time to live, however slow the loop is.

**Still open.** No fix has been tried yet. The limit could follow the loop's pace, provided that the refusals still end while the loop is away, because its own worker may be the sender.

**Test.** `TestALoopKeepsUpWithItsSenderOrTheSenderIsRefused` in `internal/shard/known_issues_test.go` is expected to fail.
