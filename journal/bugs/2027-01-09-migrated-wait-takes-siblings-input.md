# A migrated wait took its sibling's input, and not its own

**Found by** the independent check of the connectors at 7644ff47. 41c8fb7b shows it too.

**How it showed.** Two waits shared a message and a webhook, and a new version gave the first its own. Once migrated, that wait took a call for the second, and none from its new webhook.

**Cause.** A wait with a former name went by any receiver of its process. And no input was published under a former name that a sibling still had.

**Fix.** It goes by no receiver that has a sibling's id or connector, and a former name counts whoever else has it.

**Test.** `TestAWaitThatIsMigratedApartFromItsSiblingGetsOnlyItsOwnCalls`.

**Cost.** None.
