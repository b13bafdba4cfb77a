# A repeat acts again after a deployment has changed its message id

**Found by** mending new-call-taken-for-repeat.

**How it showed.** A call is repeated after a deployment has changed `messageIdExpression`, and starts a second instance. A renamed message does the same if several processes or groups share it, or if it has a derived id, and both its content and its key or condition differ.

**Cause.** The cluster has stored only the old id and the variables, which another input may have too.

**Earlier.** ea5388cd took such an input for a repeat, and [lost new calls](2027-01-09-new-call-taken-for-repeat.md). A write with a derived id now stores a digest of its input, and the question for an old version's write names that. The question is asked for one process, so a message that several share is no obstacle. A second group [no longer starts another's process](2027-01-09-later-element-takes-shared-message.md).

**What that left.** A call's digest has its `Idempotency-Key`, address and body. Other headers differ between attempts, as timestamps and signatures do. So without a key, a repeat cannot be told from a new call with the same body once the id comes from a header, which the old version did not know to keep. With no id at all, the two can be the very same bytes. The call then counts as new, which loses nothing. Writes of 41c8fb7b have no digest.
If one process has a message in two groups, a stored one does not say which group has sent it, so nothing is asked.

**Fix.** The catalog refuses the deployment, or the deletion, unless it accepts repeats. A source is a topic whatever its group, so that covers two groups too. The digests and the questions are gone. See [the decision](../2027-01-10-fixed-identity-and-route.md).

**Test.** `TestADeploymentAfterWhichARepeatWouldActAgainIsRefused`, `TestADeletionThatBringsBackAnotherIDIsRefused`, `TestOfDeploymentsThatRaceWithDifferentIDsOneIsTaken`, and "two groups of one process keep their message's id" in `TestKafkaGroups`.

**Cost.** Such a change needs a new source or `acceptRepeats`, also where the questions used to recognise the repeat.
