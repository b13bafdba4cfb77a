# An empty id named the collection

**Found by** the independent check of the connectors at 41c8fb7b.

**How it showed.** An empty id turns the manual's safe URL into DELETE /parcels/.

**Cause.** Only a variable of `.` or `..` was refused.

**Fix.** Each segment that has a variable is judged whole, and must be none of those, nor empty.

**Test.** `TestVariablesThatHaveChangedOpenNeitherAPathNorASecret`.

**Cost.** None.
