# migration-repeats-listener: a position among listeners changed its meaning

**Found by.** The independent check of the interpreter at `41c8fb7b`.

**How it showed.** A migration put a listener in front of the running one, which then ran twice.

**Cause.** A token's progress is a position, which the migration kept.

**Fix.** The migration is refused if a listener of both models would move from one side of that position to the other.

**Test.** `TestScenarios/migration_under_way` in `internal/process`.

**Cost.** Such a migration gets 409 until the listeners are done.
