# An instance forgot for which versions it had taken an input

**Found by** a reading of `taken_inputs.go`. No release has that file.

**How it showed.** A call was buffered under `x` for version 1 and under `y` for version 2. An instance of version 3, which has both events, rightly took only `x`, but took `y` too once it was migrated.
And where two versions had `x, y` and `y, z`, a later instance took all three.

**Cause.** After a migration, the check asked only whether the former definition had the event. Each taking also overwrote the versions of the one before.

**Fix.** The row keeps its first definition, and each taking narrows its versions. One function does that for the check and for the note.

**Test.** `internal/connect/taken_inputs_test.go`.

**Cost.** One more read of a row for each taking.
