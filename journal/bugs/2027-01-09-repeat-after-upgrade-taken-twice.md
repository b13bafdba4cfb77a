# A call that was repeated after the upgrade was taken twice

**Found by** the independent check of the connectors at 7644ff47. Giving each version its own message had caused it.

**How it showed.** A second version only added a message id. The first version's instance took a call under 41c8fb7b, and took its repeat again after the upgrade.

**Cause.** 41c8fb7b stored one message for a name and key, under the latest version's id. The repeat also had one under the older version's id, which was new to the cluster.

**Earlier.** Such a message names the ids of those before it, and of newer versions. It is not stored if one of them is there without receivers, since that is for all waits.

**What that left.** If a later version has gone back to the first id, its message is stored again. Naming older versions' ids too would stop that, and would
lose every new call to which an old version gives a used id, as [ea5388cd did](2027-01-09-new-call-taken-for-repeat.md).

**Fix.** Going back to the first id is refused, also against versions that an earlier release deployed. An input has the id of the newest version that takes it, which is the one that 41c8fb7b stored it under. See [the decision](../2027-01-10-fixed-identity-and-route.md).

**Test.** `TestARepeatAddsNothingToAMessageThatAnEarlierReleaseStoredForAllVersions`, `TestACallThatOnlyAnOlderVersionTakesKeepsThatVersionsID`, and the end of `e2e/testdata/upgrade/migrated_wait_loses_its_route.py`.

**Cost.** Versions that share a message, a key and an input share its id.
