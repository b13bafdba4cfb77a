# An older version's waits missed an input in silence

**Found by** mending [old-mapping-keeps-record-bad](2027-01-09-old-mapping-keeps-record-bad.md), which had caused a part of it.

**How it showed.** A call got 200, and the older version's wait got nothing. No log, metric or problem said so.

**Cause.** An older version was left out if its expressions failed on an input, or if all versions' variables were too large together.

**Earlier.** Variables that are too large together go in a copy of their own, so the wait gets whatever would fit if its version were the only one. So do the waits to which it lends.

**What that left.** What an older version cannot map or store even then has no value that it could be given. That is logged, counted, and listed in
`/problems` with the first and the last such input, for as long as the version has instances.

Refusing the input is what 7f921593 did, and that was old-mapping-keeps-record-bad: a version that nothing can mend stopped the partition for all
others. Nor can only those inputs be refused that an old wait wants, since without a key there is no telling, and a wait may open later.

**Fix.** If the older version finds a key, its wait takes the input and gets an incident, with the input in the journal. Without a key the input names none of its instances, and stays in `/problems`. See [the decision](../2027-01-10-fixed-identity-and-route.md).

**Test.** `TestACallThatAnOlderVersionCannotMapIsAnIncidentOfItsInstance` and the others in its file, `TestEachInputThatWasNotMappedHasAnIncidentThoughItsPathWasDeferred`, and one subtest of `TestKafkaGroups`.

**Cost.** An input that exceeds the limit of variables by itself has its incident, but is not in the journal.
