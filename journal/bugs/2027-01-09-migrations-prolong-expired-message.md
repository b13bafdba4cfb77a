# Migrations during a suspension prolonged an expired message for a later wait

**Found by** a lead of the third landing.

**How it showed.** A suspended instance got two messages, was migrated several times, and got a signal. The wait behind the signal took the second message, which had expired before that signal. Of 450 random stories, 9 ended so.

**Cause.** Each migration to another process ends a stay, and so prolongs the messages in line. The last wait's stay [ends with its cause](2027-01-09-resumption-stretches-expired-message.md), which is the first message, but the earlier stays kept their ends.

**Fix.** The stay of a wait that a migration has opened again begins with the first of those waits. They then join into one, which ends with that cause (`internal/shard/messages/extension.go`).

**Test.** `TestMigrationsDoNotProlongAMessageBeyondTheEndOfASuspendedWait` in `internal/shard/resumption_test.go` fails without the fix.

**Cost.** None.
