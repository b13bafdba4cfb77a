# Two wrong clocks that were cut off moved the whole cluster's time

**Found by** an independent check, on nine real nodes.

**How it showed.** Two of the catalog's clocks were an hour ahead during a cut. Afterwards the whole cluster was, so 18 of 18 messages expired early and no timer fired.

**Cause.** Neighbours that did not answer were dropped from the vote on a leap, so the two were a majority.

**Fix.** Once there is a time, a silent neighbour counts as not agreeing. The first time after a blackout still cannot wait for them.

**Cost.** If all clocks jump by over 2 s while over half of those nodes are down, the time follows only when they are back. Meanwhile shards behave as in an outage of the catalog.

**What remains** for [two times](../2027-01-10-two-times.md). Two such machines that also reboot during the cut begin a time of their own, as [most-clocks-wrong](2027-01-09-most-clocks-wrong.md) says.

**Test.** `TestTwoWrongClocksThatWereCutOffDoNotMoveTheClustersTime` in `internal/testing/sim`.
