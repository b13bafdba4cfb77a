# Previews of starts could fill a node's control loop, and refused starts that would have fitted

**How it showed.** A review of [the refusal of crowded due times](2027-01-02-unfit-timers-accepted.md) sent costly starts of a crowded process to 16 shards of one node. By the meter, their previews needed over three times what the control loop can do, which also keeps the node's leaders alive.
With one shard, starts for other due times were refused as crowded as soon as they came faster than they could be previewed.

**Cause.** Each shard allowed its previews a fifth of a loop that all of them share. A start that had no preview was always refused.

**Fix.** A node has one budget for previews, which the crowded processes share equally (`internal/shardhost/preview_budget.go`). A start without a preview is refused only if a preview has refused another of its process within the last second.

**Test.** `TestPreviewsTakeAFifthOfTheControlLoopHoweverManyShardsTheNodeLeads` and `TestStartsForOtherTimesAreNotRefusedForWantOfAPreview` in `internal/shardhost/start_gate_test.go` fail without the fix.

**Cost.** Under such a flood, a few starts for a crowded time can pass without a preview. They then hold their process's starts, as the timers of running instances do.

**Review.** An independent review read the fix, checked that only the control loop uses the budget, and ran its tests. No new fault was tried.
