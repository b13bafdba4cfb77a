# After `recover`, a lost call that arrives late disturbs the call that has replaced it

**How it showed.** In a review of [the fix for orphans](2027-01-02-orphan-cannot-be-cancelled.md). A parent's shard lost a call whose envelope was still on its way, and the parent made the call again.
If the old envelope came afterwards, the new call got a false incident, and its child outlived the parent's cancellation and refused its own. That was so before that fix too.
If it came first, and both calls had the same millisecond, the child could be cancelled although its call was open. That fix brought this second case.

**Cause.** By reading, `onCall` takes any call that differs from its row for the newer one. And a child keeps its mark as an orphan when a repeated call takes it over.

**Fix.** A call's row now has the latest loss that its sender knew of, and another call that knows only of an earlier loss is dropped. An up-to-date call that takes a child over clears its mark.
Only spread calls are concerned, because a loss cannot part the members of a family.

**Test.** The two tests in `internal/shard/loss_late_call_test.go`, which were expected to fail.

**Cost.** Eight bytes for each spread call.
