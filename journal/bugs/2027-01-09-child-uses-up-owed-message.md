# A child of another process uses up an owed message's claim

**Found by.** The independent check of delivery at `41c8fb7b`.

**How it showed.** A timer passed a wait in an outage. A child then listened for that message, and the parent's next wait never got it.

**Cause.** The row of the claim did not name its process.

**Fix.** It does now. A row from format 3 still serves any process.

**Test.** `TestAPassedWaitLeavesOnlyItsMessagesToTheNextWaitOfItsProcess` in `internal/shard/preemption_test.go`.

**Cost.** None.
