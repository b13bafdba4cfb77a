# A restarted cell stamped by its wall clocks

**Found by** the review of the prototype of [one time](../2027-01-10-one-time.md). No release had it.

**How it showed.** A cell whose clocks were an hour ahead restarted while it was cut off. Its shards' time then stood still for an hour, and a message that was sent on sight of its wait was lost.

**Fix.** A node without an interval stamps nothing, and asks the others for one. It saves its interval beside its marks, so that only a reboot loses it.

**Test.** `TestASiteThatRestartsAloneKeepsToTheClustersTime` and `TestARebootedSiteWaitsForTheTimeAndGetsItFromAnyNode` in `internal/testing/sim`.
