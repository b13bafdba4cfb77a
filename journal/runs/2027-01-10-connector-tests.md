# The connectors' tests after the refusals

2027-01-10. ee605a33 deleted or changed these tests when it [fixed identities and routes](../2027-01-10-fixed-identity-and-route.md). This review is not by its author.
It changed no test of `shard/messages/receivers.go`, whose tests are those of `connect`. *Refused* means that the test's trigger now gets 409.

## In `internal/connect`

| test | what it protected | now |
|---|---|---|
| `TestAnInstanceThatIsMigratedBetweenTwoCopiesOfARecordTakesOne` | One copy for an instance that changes its process | Refused, in `TestAnInstanceMovesToAnotherProcessOnlyWithAnotherSource`. **Lost** for a process without a connector, and the code too. Restored by `TestAnInstanceThatGetsAConnectorTakesNoCopyOfWhatItHasHad`. For a migration before the upgrade the code is back, without a test. |
| `TestADeletedVersionIsServedWhileItsProcessHasAMigratedInstance` | A kept wait after its version's deletion | No wait depends on a former version. **Lost** for earlier releases' waits, and restored by `migrated_wait_loses_its_route.py`. |
| `TestARecordDoesNotDependOnTheMessageIDOfAnotherGroupsProcess` | Ids stay within a process | **Lost**, although ids are still shared among versions. Restored under its name. |
| `TestAMigratedWaitGoesByItsPresentConditionAndVariables`, two cases | The present connector judges a kept wait | Another message is refused. Another key of the input was **lost**. `TestAMigratedWaitGoesByItsPresentConnector` has it. |
| `TestAMigratedWaitIsServedAlthoughItsMessageAndWebhookHaveChanged` | No starving after a move | Refused. A moved webhook alone was **lost**, and is in that test too. The upgrade's script has the case `moved`. |
| `TestAMigratedWaitGetsNoOthersCallThoughItsKeyAndWebhookHaveChanged` | No call for another key | `TestAnInstanceCanMoveToAnotherWebhookMessageAndKey`, and the script's case `starved` |
| `TestAWaitThatIsMigratedApartFromItsSiblingGetsOnlyItsOwnCalls` | No call of a sibling | **Lost** where the message stays. Restored as `TestAMigratedWaitGetsNoCallOfItsFormerSibling`. |
| `TestAWaitThatIsMappedToAnotherElement`, three cases | Mappings to a sibling or another process | The refusals had **no test**. They are `TestAWaitIsNotMappedToASiblingWithAnotherMessage` and `TestAnInstanceMovesToAnotherProcessOnlyWithAnotherSource`. |
| `TestSiblingsTakeACallAsOftenAsTheirVersionHasMessagesForIt` | One taking for each message of the own version | Its migration is refused. The rest was **lost**, and is restored under its name. |
| `TestAMigratedInstanceTakesNoCallFromBeforeItsLast` | It showed rejected-input-taken-late. | Refused, in `TestAMigrationThatWouldChangeARouteIsRefused` |
| `TestACallThatAnOlderVersionCannotStoreIsNotLostInSilence` | It showed older-version-misses-input. | Any message passed it. `TestACallThatAnOlderVersionCannotMapIsAnIncidentOfItsInstance` replaces it, with the exact journal. |
| `TestACallThatAnOlderVersionCannotTakeIsReported`, two cases | Variables that are too large, also under another key | The second was **lost**. Both are in that test, and the third is `TestACallWithoutAnOlderVersionsKeyIsReported`. |
| `TestARepeatedCallStartsNoSecondInstanceWhateverIsDeployed` | One instance over seven versions | **Lost** for the changes that are allowed. Restored under its name, with each refusal asserted. It no longer compares the replies, since a changed mapping gets one without a key. |
| `TestARepeatedCallIsNotTakenAgainUnderAnotherName` | No double after a renaming | Its migration is refused, in `TestARepeatIsNotTakenAgainAfterItsMessageIsRenamed`. **Lost** for the way round, which doubled. `TestAnEventThatAMigrationAddsTakesNoInputThatTheInstanceHasHad` has that. |
| `TestARepeatCompletesAHalfStoredCallForAMigratedWait` | It showed a lost alias. | Refused. Half-stored calls are in `TestARepeatAfterARollbackCompletesAHalfStoredCall` and the random test. |
| `TestARepeatAddsNothingToAMessageThatAnEarlierReleaseStoredForAllVersions`, one case | It showed repeat-after-upgrade-taken-twice. | That test asserts the refusal. |
| `TestARepeatIsRecognisedAlthoughItsMessageHasGoneBackAndForth` | No double over renamings, also for a new instance | Restored for a message that comes back. **Not protected** for a new instance under the new name, which gets the repeat once. The manual says so. |
| `TestARepeatIsRecognisedAfterItsMessageIDHasChanged`, `TestARepeatIsRecognisedAfterItsMessageIDHasMovedToAHeader`, `TestAMessageIDHoldsAcrossARenamingWhateverTheContent` | No second start | Refused, in `TestADeploymentAfterWhichARepeatWouldActAgainIsRefused` |
| `TestOnlyTheSameCallIsARepeatUnderAnotherMessageID` | No new call is taken for a repeat | Nothing guesses any more. `TestANewCallIsNoRepeatForSharingAnOldMessageID` and `TestACallThatOnlyAnOlderVersionTakesKeepsThatVersionsID` have it after `acceptRepeats`. |
| `TestAMigratedInstanceTakesEachCallOnce` | Another message, and another key | Refused. The script has both for earlier releases. |
| `TestAnInstanceTakesOnceWhatItsConnectorAccepts` | All of the above, at random | It had lost two excuses and gained a check of order, which is sound. But it allowed a migration that should be refused, and no instance changed its message any more. It now predicts each refusal exactly, and in a third of its seeds instances move in two steps. Order is checked there only until an instance has had two events. That found two doubles. |
| The rig | | It repeated each refused deployment with `acceptRepeats`. A test now says when it accepts, and the refusal is asserted first. `TestTheRestOfAConnectorMayChangeFreely` and `TestEventsMayBeAddedRenamedAndRemovedFreely` have what must stay free. |

## With Kafka

Eighteen subtests met a refusal.

| subtests | now |
|---|---|
| Eleven that change a start in a batch, one with a group that is behind, and two that give a wait an id in a batch | They assert the refusal, accept repeats, and still require each record once. |
| A reset offset after changed starts, twice, and a start with a key whose message changes | They assert the refusal, and then the same counts. With `acceptRepeats` they would repeat an input. |
| A migration between two processes of one topic | It asserts the refusal, and the same counts. |

`TestEveryRecordAndEventIsAccountedForThroughChangesAndFaults` makes the same changes under the same faults. Its deployments accept repeats, it asserts the refusal
of each migration to another message, and it still requires each record once.

## The reproductions of earlier checks

Of the 25 for connectors, 23 held. renamed-message-comes-twice ends at the refusal of its migration, and `TestARepeatIsNotTakenAgainAfterItsMessageIsRenamed` stands for it.
changed-catch-takes-twice has no verdict, as at `a46fcb10`, because no record is taken before its kill. The subtest "records whose answers were lost are taken once" of `TestKafkaGroups` stands for it.

## A second review

This one is not by the author of the above.

| change | verdict |
|---|---|
| Fourteen Kafka subtests accept repeats | Sound. Each asserts the refusal first, and keeps its fault and its exact counts. |
| Three subtests assert the refusal of a deployment, and one that of a migration | Sound under the ruling, since their triggers are refused by default. They no longer show anything of what follows `acceptRepeats`, and the manual promises nothing for a reset offset then. |
| The churn test | Its accounting is unchanged. No instance changes its message in it any more, so **the way round had no test with Kafka**. The subtest "an instance that moves to a renamed message" has that now, with reset offsets but without the churn's faults. |
| The repeated start no longer compared replies | **Weaker than it had to be.** It compares them again, except across the changed mapping, where it requires the reply without a key. |
| The replacement of renamed-message-comes-twice | **Weaker:** it used a webhook and ended at the refusal. The new subtest has the script's records in the buffer of the new name, and migrates by the way round. |
| The replacement of changed-catch-takes-twice | As strict. It has the same kill and deployment, shows that a record was taken and none committed, and does not allow the partition to stop. |

[Refusing renamings](../2027-01-10-where-an-input-goes.md) changed further tests. Those that rename or rekey a message deploy by `redirect`, which accepts that refusal and no other, and their assertions are unchanged.
`TestTheRestOfAConnectorMayChangeFreely` changes the key only with the webhook, and `TestEventsMayBeAddedRenamedAndRemovedFreely` is `TestAnInstanceCanGainAndLoseEvents`.
The scripts of old-version-loses-its-key and old-input-taken-twice-after-migration now need `acceptRepeats`, and hold with it. `copy_for_former_process.py` tests the copy for a process from which an earlier release has migrated an instance.

## A third review

This one is of the refusal of renamings, and not by its author.

| change | verdict |
|---|---|
| About 30 deployments go by `redirect` | Sound. Their assertions are unchanged, and what they test can still be reached with `acceptRepeats`. `redirect` allows the refusal without requiring it, so they do not test it. `TestNoDeploymentLetsARepeatReachASecondInstance` and the random test do, the latter in both directions. |
| `TestWebhooksFollowTheDeployments` deletes with `acceptRepeats` | Sound. It asserts no refusal, but `TestADeletionThatBringsBackAnotherMessageIsRefused` has that. |
| A wait's key no longer changes freely | Sound, since that was one of the seven ways to a second instance. But the same case also showed that the unused key of a start without a message is free, and **that was lost**. `TestAStartWithoutAMessageMayChangeItsUnusedKey` restores it. |
| The random test checks order by element | Stronger in most seeds, which had no check. It no longer compares two elements, which is right, as those have different messages or follow one another. |
| The excuse `repeatsDeclined` | **Acceptable, but wider than its case.** It does not ask whether the instance has taken a later call, which is the reason given for it, and it requires nothing of the outcome. The checks for doubles and order still apply, and one fixed test has the exact outcome. In 300 seeds it applied to 1 call of 2,815, whose instance had taken a later one. |

`TestRequirementsHoldWheneverTheirConditionDoes` compares `feel.Requirements` with the evaluator on random conditions. **It found one overlap that counted as disjoint:** `x in []` is true
for the empty list, but required one of no values, so a message with that condition could be renamed without a refusal. An empty list now gives no requirement, and 300,000 conditions then held.
`x in ["a"]` is true for the list `["a"]` too. That does no harm, because `x != "a"` is null there.
