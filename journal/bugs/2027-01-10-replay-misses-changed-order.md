# Replay called a changed order the same

**Found by** an independent check of `7db3989f`.

**How it showed.** A candidate that pays without waiting for the check was "the same" if it also shortened an earlier timer. So was one that throws a signal later, if it also added deadlines that never come.

**Cause.** Order was compared only by which input had led to a move. That is given up once a timer differs, and any new wait excused every missing move.

**Fix.** Two runs with the same moves must also have taken the same sequence flows, apart from new gateways and stubbed tasks (`internal/tools/replay/compare_order.go`). If a new gateway that several paths share hides where each went, the verdict is `UNDECIDED`.

**Cost.** An instance whose model has changed is folded once more on each side. The flows are compared as sets, so two turns of one loop that swap their branches after a changed timer are not told apart.

**Test.** `TestAnotherOrderIsADifferenceWhateverElseChanges` in `internal/tools/replay`.
