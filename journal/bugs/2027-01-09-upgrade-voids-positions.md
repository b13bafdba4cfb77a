# The upgrade voided the positions of a cluster that had once been restored

**Found by** the independent check of the operator's tools at 954f2048. It came with the fix for [position-names-no-cluster](2027-01-09-position-names-no-cluster.md).

**How it showed.** A position from just before the upgrade got 409. With `acceptLoss=true`, the feed gave every event since the old restore again.

**Cause.** A position without a suffix counted as from before all setbacks, but 41c8fb7b gave no suffix after one either.

**Fix.** The conversion notes how many setbacks the shard has had, and such a position counts as having seen those.

**Test.** `TestAPositionFromBeforeTheUpgradeHasSeenTheSetbacksOfThatTime` in `internal/shard`.

**Cost.** A position from a history that was lost under 41c8fb7b is not recognized, just as under that release. It has the same text as a sound one.
