# An input from the earlier `connect` was taken again after a migration

**Found by** an independent check, by reading. A test with a real engine and `connect`, whose messages lose their marks on the way, shows it.

**How it showed.** An instance took a call without a mark, as the `connect` of `a46fcb10` sends them. A migration added an event for the same webhook, and the call's repeat was taken again.

**Cause.** Such migrations were refused only for a while after the shard's conversion, but that `connect` may run for any time after the switch.

**Fix.** An instance notes when it last took a connector's message without a mark, and the refusal counts from that too. A time for the whole shard was rejected by argument,
because one sender could then hold up every tenant's migrations.

**Cost.** One small row for each instance that takes such a message.

**Left.** The refusal reads the times to live of the instance's own models and the target, and not of other versions. A repeat with another content counts as new
[once the old version is deleted](2027-01-10-changed-repeat-passes-migration.md).

**Test.** `TestNoMigrationAddsAnEventThatCouldTakeAnUnmarkedInputAgain` in `internal/connect`.
