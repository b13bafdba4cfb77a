# A cancelled instance kept its listener's result queued until it was resumed

**Found by** a lead of the third landing. `41c8fb7b` has it too.

**How it showed.** A user task's canceling listener had answered during a suspension. The instance was cancelled, and stayed suspended, although it waited for nothing else.

**Cause.** A suspended instance queued every result, even when it was terminating.

**Fix.** A terminating instance can enter no element, so it takes its backlog and all later inputs at once (`internal/shard/calltrees/backlog.go`). Its listeners' jobs are still not handed out while it is suspended.

**Test.** `TestACancellationDoesNotWaitForTheResumptionToTakeAListenersResult` in `internal/shard/resumption_test.go` fails without the fix. `TestShardsActLikeOneMachine` expected such results at the time of the resumption, and now expects them at their own.

**Cost.** None.
