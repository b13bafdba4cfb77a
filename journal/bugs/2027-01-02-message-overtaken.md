# A later request overtook an acknowledged message

**How it showed.** A recall was acknowledged, and only then was the parcel's job completed. Beside large messages, one parcel in ten shipped, with no recall in its history.

**Cause.** A publication was held only for a wait that the model marked as having a deadline, a successor or a reopening. Any other wait could be closed while the offer was on its way.

**Fix.** A publication waits for every process that its mailbox knows to be waiting, and a request that opens a wait waits until the mailbox knows. The marks and their analysis are deleted. See [the rule for acknowledgements](../2027-01-02-acknowledgements.md).

**Test.** `TestAnAcknowledgedMessageIsNotOvertakenByAJobsResult` and `FuzzPlacementChangesNoHistory` in `internal/shard` fail without the fix. The original reproduction now holds, with and without an outage.

**Cost.** Both requests take three commits instead of one, and are unknown while the other shard is down. The figures are with [the rule for acknowledgements](../2027-01-02-acknowledgements.md).

**Review.** An independent review reran both reproductions, and added loops, suspensions, migrations, modifications, small budgets and splits to the randomized test. That found one neighbour, [the child of an interrupted call](2027-01-02-cancelled-child-takes-message.md).
