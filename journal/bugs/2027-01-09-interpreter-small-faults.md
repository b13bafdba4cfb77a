# interpreter-small-faults: a null priority, ranges among priorities, and a lost termination

**Found by.** The independent check of the interpreter at `41c8fb7b`.

**How it showed.** A user task's null priority raised an incident. The hit policy `PRIORITY` ignored ranges among the output values. A migration that renamed an element dropped the start's instruction to terminate after it.

**Cause.** The priority alone had no case for null. Output values were compared only for equality. The instruction names its element by id.

**Fix.** A null priority is the default. A value ranks with the first range that includes it. Such a migration is refused.

**Test.** `TestScenarios/task_priority`, `TestScenarios/migration_under_way` and `TestARangeAmongTheOutputValuesGivesItsValuesTheirPriority`.

**Cost.** Such an instance can move only to models that keep the id.
