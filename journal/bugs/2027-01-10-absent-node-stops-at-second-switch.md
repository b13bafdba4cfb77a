# A node that has missed several switches stops in the program of version 2

**Found by.** `TestANodeThatHasMissedEverySwitchOfAnUpgradeFollows`, as soon as there were four cluster versions.

**Cause.** A program stopped when the cluster was beyond the one version that it could hand over to. That had been mended in `millrace-v1` alone.

**Fix.** A node that will hand over leaves that judgement to the next build. The rule is now in this build too, and in `millrace-v2` and `millrace-v3`,
which are their releases with that change.
