# Migrations during a suspension prolong an expired message for a later wait

**Found by** a lead of the third landing.

**How it showed.** A suspended instance got two messages, was migrated several times, and got a signal. The wait behind the signal took the second message, which had expired before that signal. Of 450 random stories, 9 ended so.

**Cause.** Each migration to another process ends a stay, and so prolongs the messages in line. The last wait's stay [ends with its cause](2027-01-09-resumption-stretches-expired-message.md), which is the first message, but the earlier stays kept their ends.

**Open up to cluster version 3.** accbb3b9 began the stay of a wait that a migration has opened again with the first of those waits, and all 450 stories then held. But under the new process, that stay prolonged the messages that other instances of the old one had used.
The independent check of that commit saw this in 12 of 12 instances, with one migration and no suspension. That is worse, so it was undone.

**Test.** `TestMigrationsDoNotProlongAMessageBeyondTheEndOfASuspendedWait` in `internal/shard/resumption_test.go` was expected to fail. `TestAMigratedWaitDoesNotReviveAMessageThatAnotherInstanceHasUsed` fails with that attempt.

**Mended.** A suspended instance now takes its inputs as they come, under cluster version 4. The first wait ends with its message, so no migration opens it again. `TestMigrationsDuringASuspensionProlongNoMessage` in `internal/shard` shows it.
