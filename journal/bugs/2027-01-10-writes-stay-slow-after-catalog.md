# Writes stayed slow after the catalog's return

**Found by** an independent check, on real nodes.

**How it showed.** After an outage of 20 minutes, a node returned with a clock that was 0.6 s off for 5 s. Each write then waited 400 ms, which fell by 8 ms a minute.

**Cause.** The keeper's first turn spent all the outage's time, although it could narrow only one end.

**Fix.** The keeper remembers a bound below all nodes' upper bounds, and one above all their lower bounds. Later turns of the same lead may narrow up to those. It costs nothing.

**Rejected.** Keeping the unused credit as an amount. The other nodes have heard the narrowed interval meanwhile, so old credit could move one end past their other.

**What remains** for [two times](../2027-01-10-two-times.md). The bounds are lost if the catalog's lead changes before the clock is right.

**Test.** `TestAClockThatIsBrieflyOffAfterAnOutageDoesNotKeepTheIntervalWide` in `internal/transport/clock`. `TestTheIntervalsOfAllNodesAlwaysMeet` checks that it is safe.
