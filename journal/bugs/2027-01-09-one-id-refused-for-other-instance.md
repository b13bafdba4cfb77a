# One id is refused for another instance or process

**Found by.** The independent check of the core at 41c8fb7b.

**How it showed.** An id that had resolved one instance's incidents, or suspended one process, got 422 for another.

**Cause.** These requests were stored under the id alone.

**Fix.** They are stored under the id and what they address. What was stored under the id alone still answers a request with the same content, so a repeat across the upgrade acts once.

**Test.** `TestAnIDIsScopedByTheProcessOrInstanceOfItsBatch` in `internal/testing/sim/suspension_test.go`.

**Cost.** Such a request reads the shards once more.
