# A timer waits for the shard of a late signal wait

**Found by** the fix of [timer-passes-requested-signal](2027-01-09-timer-passes-requested-signal.md), whose price it is.

**How it shows.** A timer or a late result leads a token to a signal wait while the shard of that name has no quorum. The journal shows `SIGNAL_WAIT_REQUESTED`. The family's timers and its cancellation then wait until that shard is back, although their own shard is live. That breaks P5.

**Proof that no fix exists.** Let I be the instance's shard, which has no subscriber for the name, and N the name's shard. The wait has its cause at time t, and reaches I later. Take two runs in which N loses its quorum before I has asked it.
In the first, a client broadcasts after t, and N acknowledges that. It needs no word with I, since P9 lets a signal involve only shards with subscribers. In the second nobody broadcasts.
I sees the same in both until N is back. In the first run P3 owes the wait that signal ahead of the deadline, so the timer must not fire. So it does not fire in the second either.
I cannot register beforehand, because the name may be computed from the very result that is late. The timer cannot fire and leave the wait open, because it may end that wait or change what follows from it. Safety comes first, so P5 gives way.

**Where it is wider than the proof.** Every timer of the family waits, also one on an unrelated path, because a family takes its inputs in one order. Only the items of a parallel multi-instance do not wait for each other.

**The way out** is to suspend the instance and then cancel it.

**Tests.** `TestATimerFiresInTimeWhileTheShardOfALateSignalWaitIsDown` in `internal/shard/late_outage_test.go` is expected to fail. The test after it shows that other instances of the process, spread children, and waits that a reply waits for are not held up.
`TestOnlyTheFamiliesThatWaitForTheShardOfASignalHaveLateTimers` in `internal/testing/sim` shows that on nine nodes, and the story `unanswered` of `e2e/promisecheck` on real processes.
