# An instance that never comes to rest leaves its requests unknown

**How it showed.** A start leads into an endless loop with an exit to a wait, or to the end of a child whose call is followed. It takes effect, but it and all its repeats get 504.
So do the requests to an instance that gets them faster than its decisions are made, until that load ends. Nothing is lost or doubled.

**Cause.** A request is [acknowledged once the waits that it leads to are in place](2027-01-02-acknowledgements.md). Whether a loop will take its exit cannot be told in advance.
And a pending decision or a pause does not say whose work it is, so it holds up [every round](2027-01-02-bug-busy-instance-barrier.md) of the barrier.

**Still open.** No fix was built. Answering after some number of steps would let the sender's next message or signal miss a wait behind a long but finite loop, and safety comes first.
The second case could be mended by noting which request each decision and each postponed result belongs to.

**Test.** `TestAStartIsAcknowledgedAlthoughItsLoopNeverTakesItsExit` and `TestAnInstanceThatAlwaysHasADecisionPendingAcknowledgesItsRequests` in `internal/shard/known_issues_test.go`, which are expected to fail.

**Cost.** None.
