# A decision and a parallel script that add to one variable lose an update

**Found by** the independent check of this round's last fixes to models. It comes from the fix of [second-decision-changes-first](2027-01-09-second-decision-changes-first.md), and `41c8fb7b` keeps both updates.

**How it showed.** Both added to a total, and only the decision's part was left.

**Cause.** The decision read the total at its entry, and wrote its result after the script.

**Fix.** A decision that reads a variable which its own task writes is evaluated in its turn.

**Cost.** Such a decision sees what parallel paths have written since its entry, as at `41c8fb7b`.

**Test.** `TestADecisionAndAParallelScriptBothAddToOneTotal` in `internal/shard`.
