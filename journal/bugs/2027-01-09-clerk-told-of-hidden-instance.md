# A clerk was told of a hidden instance

**Found by** the independent check of permissions and tenants at 41c8fb7b.

**How it showed.** A search of tasks got 413 with the key of an instance in which the clerk had none.

**Cause.** A journal that is too long to search was named before the clerk's tasks were known.

**Fix.** It is named only to a caller who may see its whole process. For others it only makes the total inexact.

**Test.** `TestEachCallerGetsItsOwnAnswers` in `internal/node`.

**Cost.** A clerk whose own ended task is in such a journal gets an inexact total instead of the key.
