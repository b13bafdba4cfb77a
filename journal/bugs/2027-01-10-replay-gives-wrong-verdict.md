# Replay called swapped turns of a loop the same

**Found by** an independent check, by reading. A test reproduces it.

**How it showed.** A loop went left and then right. A candidate that went right and then left was "the same".

**Cause.** Replay compared how often each element ran, and the sets of flows that were taken.

**Fix.** It also compares where each run of an element has led, in order. A swap is different if the recorded instance never had two tokens.
Otherwise, and where a new gateway chooses differently from turn to turn, it is undecided.

**The path that only the candidate takes.** The baseline does not guard that, but it cannot give "the same" wrongly by its order. The first move that the record lacks is a finding,
unless it passes a new gateway or a task with a stub. Neither calls a child or a decision, and the order of those is all that replay repeats of a shard.

**Cost.** None that was measured. Replay still does not pace its reads, which is a matter of load, and `--parallel` and `--backup` serve for it.

**Test.** `TestSwappedTurnsOfALoopAreADifference` in `internal/tools/replay`.
