# An instance that was migrated to another process took its messages a second time

**How it showed.** An instance took three payments and was migrated to a process with another id. Its journal then had each payment twice.

**Cause.** A mailbox remembered what each process had taken. To the consumer of the new process, every buffered message was new.

**Fix.** A mailbox now always records the last position that each instance has taken. The subscriptions of a migrated instance name
its former processes, and are offered only what lies after that position. They are queued only once no offer under a former process is
unanswered (`shard/message_migration.go`). Filing the waits under the first process for good would have been simpler, but one message
could then reach two instances of the new process.

**Test.** `TestAnInstanceTakesEachMessageOnceAcrossMigrations`, with envelopes in random order, and the two tests after it in
`internal/shard/message_repairs_test.go`. They fail without the fix. In both original reproductions each message now arrives once.

**Cost.** One small row for each instance that takes a message from a mailbox. It is deleted with that message if the mailbox is then empty, and otherwise once the instance is no longer kept.

**Review.** The rows were at first always deleted with their messages, and one position stood in for them all, which [hid older messages](2027-01-02-older-message-hidden.md). That is mended.
The original reproductions were run again and hold.
