# After `recover`, a lost call that arrives late disturbs the call that has replaced it

**How it showed.** In a review of [the fix for orphans](2027-01-02-orphan-cannot-be-cancelled.md). A parent's shard lost a call whose envelope was still on its way, and the parent made the call again.
If the old envelope came afterwards, the new call got a false incident, and its child outlived the parent's cancellation and refused its own. That was so before that fix too.
If it came first, and both calls had the same millisecond, the child could be cancelled although its call was open. That fix brought this second case.

**Cause.** By reading, `onCall` takes any call that differs from its row for the newer one. And a child keeps its mark as an orphan when a repeated call takes it over.

**Still open.** No fix has been tried. Ignoring a call that is older than its row may mend the first case.

**Test.** The two tests in `internal/shard/loss_late_call_test.go` are expected to fail.

**Cost.** None.
