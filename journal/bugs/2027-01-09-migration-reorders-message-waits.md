# A migration changes which wait gets a message

**Found by.** The independent check of the core at 7f921593. 41c8fb7b has it too.

**How it showed.** A suspended instance with a queued result was migrated to another process. The wait behind that result then took a message ahead of an older event subprocess.

**Cause.** A mailbox queues waits by the time from which they count, and one that a migration opens again counted from the migration.

**Fix.** It keeps the time of its place. Its claim to expired messages still begins at the migration, since another instance of its former process may have had those.

**Test.** `TestASuspensionOfAFamilyLeavesTheSameJobs` in `internal/shard/suspended_call_tree_test.go`.

**Cost.** None.
