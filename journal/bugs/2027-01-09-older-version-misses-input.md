# An older version's waits missed an input in silence

**Found by** mending [old-mapping-keeps-record-bad](2027-01-09-old-mapping-keeps-record-bad.md), which had caused a part of it.

**How it showed.** A call got 200, and the older version's wait got nothing. No log, metric or problem said so.

**Cause.** An older version was left out if its expressions failed on an input, or if all versions' variables were too large together.

**Fix.** Variables that are too large together go in a copy of their own, so the wait gets whatever would fit if its version were the only one. So do the waits to which it lends.

**Still open.** What an older version cannot map or store even then has no value that it could be given. That is logged, counted, and listed in
`/problems` with the first and the last such input, for as long as the version has instances.

Refusing the input is what 7f921593 did, and that was old-mapping-keeps-record-bad: a version that nothing can mend stopped the partition for all
others. Nor can only those inputs be refused that an old wait wants, since without a key there is no telling, and a wait may open later.

**Test.** `TestThreeVersionsGetVariablesThatFitOnlyApart`, `TestAWaitWithoutAConnectorGetsItsVersionsVariablesThatFitOnlyApart` and `TestACallThatAnOlderVersionCannotTakeIsReported`.
`TestACallThatAnOlderVersionCannotStoreIsNotLostInSilence` wants such a call refused or delivered, and is still expected to fail.

**Cost.** The problem is in the memory of one copy of `connect`, so after a restart only the log has it.
