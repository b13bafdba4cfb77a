# A renewal is lost when the same leader is elected again

**Found by** an independent check.

**How it showed.** Under rolling restarts with arbiters, 35 to 82 jobs whose renewal had been acknowledged went to a second worker at their first deadline.

**Cause.** A leader that was elected again kept its table, but had applied the entries in between as a follower, which ignored renewals.

**Fix.** [The succession of leases](../2027-01-10-lease-succession.md) mended it. Such a leader takes its own leases like any other's, and later entries override them. A rerun lost none of 6,092 renewals with arbiters, and none of 2,561 under pauses.

**Cost.** None of its own.

**Test.** `TestPassedLeasesGiveWayToWhatTheLogHasSaidSince`.
