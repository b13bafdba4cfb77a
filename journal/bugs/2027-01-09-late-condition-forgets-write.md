# A late token passes a condition before the write that made it true

**Found by.** `TestEachInputReachesJustTheWaitsThatItsTimeAllows`, in one of 10,000 seeds.

**How it showed.** A token was late, as behind a suspended child. A signal was sent, and then a variable was set. The token found its condition true at once, and the wait behind that took the signal.

**Cause.** A variable does not say when it was written, unless that was an [early write](../2027-01-09-early-writes.md). So the token keeps its own, earlier time.

**Fix.** Each write of a watched variable is judged for the conditions that watch it, and the shard keeps the spans in which each has held (`process/condition_spans.go`). A token counts from the write that began the first span that it was in time for.
The time of the variable's last write would not do: with `n > 5`, writes of 6 and 7 would lose a signal that came between them.

**Narrowed.** At first, only the first steps of a run were judged. Judging all of them (19ba108a) [stopped finite loops](2027-01-09-unreached-condition-stops-loop.md), and without counting that work, an endless run took up to 18% more than its bound allows. Now the last step is judged too, and each one between may spend a sixteenth of its own work on that.

**Open up to cluster version 3.** That share is too small for a costly condition, or in a short step. The last case of `TestAConditionThatALongRunMakesTrueCountsFromThatRun` was expected to fail.

**Test.** `TestAWaitBehindALateConditionCountsFromTheWriteThatMadeItTrue` and `TestALateTokenPassesAConditionWhenThatFirstHeld` in `internal/shard/token_contexts_test.go`. The random test no longer excuses the case.

**Cost.** Two evaluations for each condition that watches a write, and one small row when its truth changes. Models without conditional events pay nothing. A condition that needs a local variable of an element that has yet to begin counts from the last write.
A token keeps its own time if the write came before the upgrade, and spans before the last eight count as one.

**Mended.** Under cluster version 4 a long run's writes are judged once, as it ends. The old test used a suspension as its delay, and would have passed without this fix, so it now uses an outage. `TestAConditionThatALongRunMakesTrueCountsFromThatRun` in `internal/shard` shows it.
