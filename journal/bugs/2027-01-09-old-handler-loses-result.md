# A compensation handler that runs across the upgrade loses its result

**Found by** following a lead of [the third landing](../runs/2027-01-09-third-landing.md), on real processes.

**How it showed.** A handler began under `55b86ba7`, and after the upgrade its worker returned `hotel`. The instance never got it. A result from before the upgrade stayed.

**Cause.** The fix of [old-instances-lack-data](2027-01-09-old-instances-lack-data.md) gave every handler in an old journal the variables of its subprocess. One was called `hotel`, so the result became local.

**Fix.** A throw says in its event that its handlers get those variables, and those of earlier releases never do.

**Cost.** A flag in that event.

**Test.** `e2e/testdata/upgrade/old_subprocess_lacks_variables.py`.
