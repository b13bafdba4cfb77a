# An accepted loss also covered a disk that was lost afterwards

**How it showed.** B was wiped, and the operator gave up the stale C, which cost nothing because A had every write. A lost its disk before B had copied its log, and C returned. The shard went on, and answered 404 for acknowledged starts.

**Cause.** Once a replica had accepted a loss, it took any later answer as testimony until it had caught up. So A's empty log lowered its floor.

**Fix.** The order covers a peer's log only as long as that reaches as far as it did. A shorter one counts only by the ordinary rules, so the shard waits for the disk or for another order.

**Test.** `TestAnAcceptedLossDoesNotCoverADiskThatIsLostLater` in `internal/testing/sim/recover_test.go` fails without the fix.

**Cost.** Such a second loss needs a second `millrace recover`.

**Review.** An independent review saw the test fail without the fix. With 24 timings and four delays, they also gave A an older copy in place of an empty disk, and restarted B after the order. Nothing was lost.
