# After a migration, searches by state missed open jobs and tasks

**How it showed.** An instance that waited for a listener's job was migrated to a version without the listener. A search for open jobs missed that job, and a task in the state `ASSIGNING` was counted as `CREATED`.

**Cause.** The planner ruled jobs and states out by the element of the model that the instance runs now.

**Fix.** Each term of the index now has the traits of its instance, one of which says that it has been migrated. The planner draws no conclusion about listeners from such a term.

**Test.** `TestListenersThatAMigrationHasRemovedAreStillFound` in `internal/view/exact_test.go` fails without the fix, as does `TestRandomFiltersAgreeWithReadingEveryJournal`. The original reproduction now holds.

**Cost.** The index has a new format. A search for open jobs reads every active migrated instance that its other conditions allow, and the index cannot count migrated instances' user tasks by state.

**Review.** An independent review read the fix, saw both tests fail without the trait, and reran the original reproduction, which held.
A third migrated real instances away from six kinds of listener, suspended them and restarted the nodes. The index always agreed with a look-up by key.
