# dead-holder-lets-switch

**Found by** the independent check of the operator's tools at 4b37015e. 41c8fb7b has it too.

**How it showed.** The one node with `--max-cluster-version 2` was down for `--replace-after`. The cluster switched for good, and that node could no longer start.

**Cause.** The catalog leaves dead nodes out when it looks for the version that all know.

**Fix.** The holder says so among its shared flags. While it is silent or dead, the others list the present version instead of the next. Draining it ends that.
The catalog's own rule cannot change, because a node that goes back to 41c8fb7b replays the same log. Both earlier programs have the fix.

**Cost.** Meanwhile `millrace status` does not mark the nodes that know the next version.

**Test.** `TestANodeHoldsAnUpgradeBackEvenWhileItIsDead`.

**What is left.** The independent check of this fix downgraded the holder itself to 41c8fb7b, and the others switched once it was dead. That release does not announce its flag,
so it looks like any node that was never upgraded. The manual says to downgrade the holder last.
