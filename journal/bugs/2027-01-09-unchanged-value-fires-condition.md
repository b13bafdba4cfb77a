# unchanged-value-fires-condition: other bytes counted as a change

**Found by.** The independent check of the interpreter at `41c8fb7b`.

**How it showed.** A non-interrupting conditional event fired again when a worker returned its variable with the members in another order.

**Cause.** Values were compared as bytes.

**Fix.** If the bytes differ, their canonical forms are compared.

**Test.** `TestScenarios/unchanged_values` in `internal/process`.

**Cost.** A write of a watched variable reads the old and the new value once more.
