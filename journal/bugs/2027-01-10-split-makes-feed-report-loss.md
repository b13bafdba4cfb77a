# The feed reported a loss after a split

**Found by** an independent check of `7db3989f`.

**How it showed.** Every instance was active, but a reader from the beginning got 409 once the retention had passed after a split.

**Cause.** Each successor trims its sibling's changes, and the feed took those gaps for a loss.

**Fix.** They do not count, by the rule of [expiry-reported-as-loss](2027-01-10-expiry-reported-as-loss.md).

**Cost.** Nothing more.

**Test.** `TestTheChangesThatASplitGivesAwayAreNoLoss` in `internal/view`.
