# A migrated wait got nothing once its old version was deleted

**Found by** the independent check of the connectors at 7f921593.

**How it showed.** A minute after the deletion, calls got 200 and never arrived.

**Cause.** The wait keeps its old name and key, but the census counts an instance under its present version.

**Earlier.** The census also says which processes have migrated instances. Their deleted versions go on getting messages.

A wait whose new version had both another message and another webhook id or topic was still not served, since no input had both.
Now each input is also published under the names that its element has in other versions, wherever those listen.

**What that left.** If the versions compute the key differently on both sides, nothing says which part of a new input is the kept key. The old expression was
tried on it, and [reached a wrong instance](2027-01-09-alias-reaches-wrong-instance.md), so that was undone.

Nor does `connect` know the mapping. It publishes under an element's own former names, and not under a sibling's or another process's, which would be every name for every input.
And the instance tells a former sibling's receiver from its own only by a present element's id or connector. Two subtests of `TestAWaitThatIsMappedToAnotherElement` are expected to fail.

Also, a call is half stored, and before its repeat a version brings the old name to the same webhook. The repeat plans only that version's message under the
name, and drops it because the call is known. Sending the further message then was weighed, but an instance that took the input under 41c8fb7b has no note of it,
and would take it again after a reset of offsets. `TestARepeatCompletesAHalfStoredCallForAMigratedWait` is expected to fail.

**Fix.** A migration that would leave a wait with another route than its element's is refused, and the further messages are gone. A wait that an earlier release has left so is opened anew after the upgrade, or gets an incident if its key cannot be evaluated. See [the decision](../2027-01-10-fixed-identity-and-route.md).

**Test.** `TestAMigratedWaitGoesByItsPresentConnector`, `TestAWaitIsNotMappedToASiblingWithAnotherMessage`, `TestAnInstanceCanMoveToAnotherWebhookMessageAndKey`, and `e2e/testdata/upgrade/migrated_wait_loses_its_route.py`, whose case `starved` gets nothing under a46fcb10.

**Cost.** A sender that uses the API must follow such a wait to its new name and key.
