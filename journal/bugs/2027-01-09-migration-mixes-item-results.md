# migration-mixes-item-results: running items got other output settings

**Found by.** The independent check of the interpreter at `41c8fb7b`.

**How it showed.** After a migration gave a running multi-instance an output element, its items collected each other's results. After one removed the collection, writes to that name vanished.

**Cause.** Items and their body declare local variables from the model of their time, and a migration compared none of that.

**Fix.** A migration renames or removes the collection's local variable. Refusing that too was tried first, in `ebdd060a`, but renaming has always been allowed. The migration is refused if completed items would lack their results, or if the new result variable is not local to a running item or path. Declaring it as null was rejected, because an item that has written it already would then lose its result. An operator who sets it locally can still mend a misspelt `outputElement`.

**Test.** `TestScenarios/migration_under_way` in `internal/process`.

**Cost.** Such migrations get 409.
