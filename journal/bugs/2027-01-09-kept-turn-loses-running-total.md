# Parallel decisions that add to one total lose an update again

**Found by** the independent check of 2590b6b2, an attempt at [second-decision-changes-first](2027-01-09-second-decision-changes-first.md).

**How it showed.** A decision set a total to 100, and two parallel ones behind it each added 1, which gave 101. That took an unrelated decision on another path. In 4 of 1,000 random models, a path that kept its turn also overwrote a result that another was yet to read.

**Cause.** The last branch of a fork counted as the path that had the turn, and passed over its sibling's waiting result.

**Fix.** The attempt is undone. The first fault could have been mended, but the second follows from changing the order, and neither is in `41c8fb7b`.

**Cost.** second-decision-changes-first stays as it is in that release.

**Test.** `TestDecisionsBehindAForkAddToOneTotalBesideAnotherDecision` in `internal/shard`.
