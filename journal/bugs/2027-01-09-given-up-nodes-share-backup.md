# Nodes that were given up wrote their points among the survivor's

**Found by** following a lead of the independent check of suspected losses at 41c8fb7b. It was shown in the simulation only.

**How it showed.** The two were cut off from the survivor, but not from the storage. Both sides added points to the cluster's folder, and pruned it.

**Cause.** They have the cluster's id, and the rules for pruning assume one history.

**Fix.** The cluster leaves a file for the [latest order](2027-01-09-given-up-nodes-oust-survivor.md) that it follows. A node that finds a later one than its own begins and publishes no point, and so does not prune.

**Test.** `TestGivenUpNodesThatAreCutOffAddNoPoints` in `internal/testing/sim`.

**Cost.** Two listings of a small folder for each point.

**Left.** A point is still published if both listings fail, or before the survivor has begun its first.
