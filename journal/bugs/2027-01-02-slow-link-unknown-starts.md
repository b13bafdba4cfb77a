# Starts through healthy nodes failed while a leader's links slowed down

**How it showed.** In the simulation, links of 650 ms each way left starts unknown in 12 of 48 runs, and in all 12 where the links slowed in two steps.

**Cause.** The leader took 7 s to lend its lead. [Giving up the lead](../2027-01-01-slow-links.md) has mended that, but these cases had not been run again. With two steps, starts still got 503. The leader took the time of its commits for overload, and went on refusing after it had told a follower to take over.

**Fix.** Admission allows for a reach of 250 ms or more, as it does for slow disks. A leader that is giving up the lead for its links sends a caller to the next leader where it would have refused it.

**Test.** `TestNoStartThroughAHealthyNodeIsLeftUnknownWhenALeadersLinksSlowDown` in `internal/testing/sim/late_test.go` plays both kinds of run after 10 s of calm, and demands that every start succeeds. Without the fix, all six runs with two steps fail.

**Cost.** A leader whose nearest follower is that far away keeps more unapplied work in its log, and refuses starts later by one round trip.

**Review.** An independent review read the fix, and tried no new fault against it. Its test passed at 40 seeds, and failed with the fix disabled.
