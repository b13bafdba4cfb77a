# node-misses-both-switches

**Found by** the independent check of the operator's tools at 4b37015e.

**How it showed.** In an upgrade from 55b86ba7, a node was dead while the others switched twice. It then exited at every start with "run a newer build".

**Cause.** `millrace-v1` read cluster version 3 in the catalog, and refused it, because it knows of only one later version.

**Fix.** While it runs for a later build, it leaves that check to the later build. It hands over to `millrace-v2`, that one to `millrace`, and the node fetches snapshots.

**Test.** `TestANodeThatHasMissedBothSwitchesOfAnUpgradeFollows`.
