# Review of the tests that cluster version 4 changed

2027-01-10. The commit ee605a33 removed the queue of a suspended instance and three timeouts. It left 57 tests failing, and edited or deleted others.
This review was made independently of its author. For each test it asked what that had protected, and whether the new rules still promise that.

Three means replace a suspension as a delay:

- **A late token.** A spread child's timer fires, and its result is kept back. `deliverLateResult` fails unless it really was.
- **An outage.** A wait has no answer from its key's shard, so messages are acknowledged past it and other inputs queue.
- **Stored rows.** `a46fcb10` played the story up to the resumption, and `testdata/suspended_queues.jsonl.gz` has its rows.

## What the review found

- **One bug,** which the removal of a timeout had uncovered: [held-waits-starve-repair](../bugs/2027-01-10-held-waits-starve-repair.md).
- **One gap:** the prototype did not hold the termination that `terminateAfter` asks for. `TestASuspendedInstanceWithStartOptionsCanBeRepaired` was left as it was, to show that.
- **Three consequences that the design had not named.** An instance that is held at its end still takes events for its event subprocesses. The cancellation of a suspended instance waits a second behind an unanswered message wait.
  The held ends of siblings reach their parent in the order of the calls, and not of their results.
- **A false alarm.** A wait in the step of a throw seemed to miss that signal. It does so without a suspension too, but only in the helpers that carry envelopes, which do not hold a throw back as a leader does.

## The 54 failing tests of the shard

### Their known issue no longer shows

| Test | What it protected | Verdict |
|---|---|---|
| `TestAChildOfAQueuedInputDoesNotCopyALaterWrite` (now `TestAChildThatStartsInASuspensionDoesNotCopyALaterWrite`), `TestAQueuedResultDoesNotPassTheMessageOfAnotherItemsNextWait` (now `TestAResultInASuspensionDoesNotPassTheMessageOfAnotherItemsNextWait`), `TestARepeatedWriteHasItsEventAlthoughAHeldOneChangesItsVariable` (now `TestARepeatedWriteHasItsEventAlthoughAnEarlierOneChangesItsVariable`) | The order of inputs and repairs. | Kept as an ordinary test. |
| `TestASuspensionThatOutlastsTheDedupWindowLosesNoMessageUnseen` (now `TestASuspensionThatOutlastsTheDedupWindowLosesNoMessage`) | No message is lost unseen. | Stricter: all four are taken, without a note. |
| `TestATokenThatIsMovedToATerminateEndEventEndsASuspendedInstanceAtOnce` (now `TestATokenThatIsMovedToATerminateEndEventEndsTheOtherPathsOfASuspendedInstanceAtOnce`) | A repair acts at once. | Kept. Only the held end is left. |
| `TestTheNextChildGetsItsSiblingsSignalHoweverSlowThatIs` | One outcome at any speed. | Stricter: the child gets the signal. |
| `TestResumedItemsThatShareKeysTakeTheirMessagesInFewRoundTrips` | A quick resumption. | Now `TestSuspendedItemsThatShareKeysLeaveNoMessageToTheResumption`, which allows no round trip. |
| `TestAConditionThatALongRunMakesTrueCountsFromThatRun` | The time of a condition. | An empty pass. The prototype's version with an outage has all its cases, and took its name. |
| `TestADeadlineBehindALongBacklogIsOnTime` | The 5 s of a timer. | Still expected to fail, with an outage. The suspension is now `TestASuspensionLeavesNoBacklogAheadOfADeadline`. |

### A throw or an end is held

| Test | What it protected | Verdict |
|---|---|---|
| `TestAResumedFamilyTakesItsOwnSignalAtThePlaceOfItsCause` (now `TestAHeldSignalTakesThePlaceOfTheResumption`), `TestAQueuedResultDoesNotPassTheSignalThatAnEarlierOneThrows` | A suspension changes no outcome of a throw. | **No longer promised.** One test is left. It wants the outcome of a throw whose cause came at the resumption. |
| `TestASuspensionOfAFamilyLeavesTheSameJobs` | The same jobs either way. | 16 of 17 stories are kept. In the one with a throw, a new child now gets that signal. |
| `TestALongSuspensionOfAChildKeepsTheMessagesOfItsParent` | Messages outlast a suspension. | Kept if the parent is suspended too. **Otherwise no longer promised:** they are taken within their time to live, and read as expired beyond it. |
| `TestABatchResumesSiblingsTogether` | Results keep their order. | Kept if the parent is suspended too. **Otherwise** the order is that of the calls. It also wants one slice to resume them all. |
| `TestARepairedPathEndsNoWaitOfAnEarlierInput` | A repair passes no input. | Kept. A move from an element that has been left is not sent. One last signal moved to `TestAnInstanceThatIsHeldAtItsEndStillHasItsEventSubprocesses`. |
| `TestAResumedFamilyDoesNotWaitForTheShardOfItsOwnSignal` | Inputs do not wait for that shard. | Kept as an ordinary test. |
| `TestAnEndlessLoopOfOwnSignalsLetsTheQueuedInputsPass` (now `TestAnEndlessLoopOfOwnSignalsLetsOtherInputsPass`) | A loop starves no input. | Kept, with the message sent after the resumption. |

### They used a suspension as a tool

| Test | What it protected | Verdict |
|---|---|---|
| `TestACollectedSignalGoesAheadOfALaterResult`, `TestALateWaitCollectsEachSignalThatItsInstanceHadNoWaitFor`, `TestALateWaitCollectsTheSignalsThatAnEarlierOneLeft`, `TestAWaitCollectsEachSignalOnceWhateverHappensBetweenThePages`, `TestSignalsAreRetainedForAnHour` | The collection of missed signals. | Kept, with a late token. |
| `TestALateTokenPassesAConditionWhenThatFirstHeld`, `TestAWaitBehindABufferedMessageGetsNoSignalFromBeforeItsCauses`, `TestAWaitCountsFromTheLastThingThatItsTokenHasWaitedFor` | The time from which a wait counts. | Kept, with a late token. The prototype's copy of the first had three of its eight stories, and is deleted. |
| `TestAModificationOfFormatThreeKeepsItsVariables`, `TestOnlyTheOwnVariablesOfAnOldModificationAreRestored` | Old modifications. | Kept, with stored rows. The first is the story `am` of the second. All twelve values hold, before and after the sweep. |

### They assumed a queue

| Test | What it protected | Verdict |
|---|---|---|
| `TestAVariableEndsWithTheWriteThatWasAcknowledgedLast`, `TestAWatchedVariableIsWrittenAtOnce`, `TestASuspensionChangesNoConditionalEvent`, `TestTheEventOfAWriteDoesNotPassEarlierInputs` | Writes and conditions keep their order. | Kept with the same values. Events now happen before the resumption. |
| `TestAnEventThatTheEndOfItsScopeBringsForwardCountsFromItsWrite` | The time of a held event. | No event is held. Its story is a case of `TestASuspensionChangesNoConditionalEvent`. |
| `TestAChildsQueuedResultDoesNotUndoAWriteToItsParent` (now `TestTheResultOfASuspendedFamilysChildDoesNotUndoALaterWrite`), `TestAResumedChildsResultKeepsItsPlaceBeforeALaterMessage` (now `TestTheResultOfASuspendedFamilysChildKeepsItsPlaceBeforeALaterMessage`) | A child's result keeps its place. | Kept. The child has ended, so it is not resumed. |
| `TestAQueuedResultThatDoesNotFitIsRefusedOrKept`, `TestAQueuedMessageThatNoLongerFitsIsKept` (now `TestALaterWriteDoesNotCrowdOutTheMessageOfASuspendedInstance`), `TestAQueuedFailureUndoesNothingThatCameAfterIt` (now `TestAFailureInASuspensionUndoesNothingThatCameAfterIt`) | Nothing acknowledged is dropped or undone. | Each became two. What does not fit is now refused at once, and the old assertions run on stored rows. |
| `TestEveryResultOfAWideInstanceIsShownAsLapsed` (now `TestEveryResultOfAWideInstanceOutlastsItsCancellationInASuspension`) | 4,200 results stay visible. | Stricter: all are taken. |
| `TestOneItemsQueuedResultDoesNotPassAnothersMessage`, `TestAQueuedResultPassesNoMessageOfVeryManyItems` | Order across items. | One test, in which the late result is refused. The queued case runs on stored rows, with three items instead of 500. |
| `TestAMovedTokenDoesNotPassAQueuedSignal`, `TestAMovedTokenThatTakesAnOlderMessageDoesNotPassAQueuedSignal` | A move passes no signal. | One test, `TestAMoveDoesNotPassAnEarlierSignalOfASuspendedInstance`, in which the stale move is refused. |
| `TestARepairThatAwaitsItsTurnDoesNotUndoALaterOne` (now `TestARepairInASuspensionDoesNotUndoALaterOne`) | Repairs keep their order. | Kept. An emptied instance can be modified. |
| `TestAWaitThatAQueuedInputWillEndTakesNoPublishedOne`, `TestAWaitThatAQueuedInputEndsExtendsItsMessagesOnce` | A wait that is about to end wastes no message. | Kept, with an outage. |
| `TestAMigrationDuringASuspensionDoesNotProlongAMessageForALaterWait`, `TestMigrationsDoNotProlongAMessageBeyondTheEndOfASuspendedWait` | Migrations prolong no message. | The first maps the next wait. The second is `TestMigrationsDuringASuspensionProlongNoMessage`. |
| `TestASuspendedInstanceKeepsItsMessagesWhileAllShardsStandStill` | A loss shows. | Stricter: there is none. The prototype's shorter copy is deleted. |
| `TestABatchForASignalResumesAFamilyTogether` | An overdue deadline does not pass a child. | Kept. The child now waits at a timer. |
| `TestACancellationDoesNotWaitForTheResumptionToTakeAListenersResult` | A cancellation ends. | Kept, with exact values. Earlier results are taken instead of lapsing. |
| `TestEarlyInputsWaitForTheirTurn` | The same outcome under any hindrance. | Kept. Its client no longer believes that a suspended timer has fired. |
| `TestScripts` | Six scripts. | The new output of each was read. `suspended_wait_is_parked` is now `suspended_wait_takes_its_message`. |
| `TestASuspendedInstanceWithStartOptionsCanBeRepaired` | Start options. | Unchanged. The engine was wrong. |
| `TestAShardThatHasLostWritesWaitsForTheOthersOnlyForAWhile` | The timeout of 30 s. | Expected to fail, as accepted-loss-holds-messages. |

## The three others

| Test | What it protected | Verdict |
|---|---|---|
| `TestRandomRepairsReachEverything` | The generator's reach. | It had reached a deferred path by luck. The generator now aims at that, with the same seeds. |
| `TestASuspendedInstanceRecordsItsInputsAndGoesNoFurther` (now `TestASuspendedInstanceTakesItsInputsAndLetsNothingOut`) | A suspension through a loss of power. | Kept, with a held throw and a signal added. |
| `TestAChildsIncidentDoesNotNeedTheShardOfItsParent` (now `TestAChildsIncidentIsAcknowledgedOnlyOnceTheShardOfItsParentIsBack`) | The timeout of 4 s. | **No longer promised.** It wants 504, the effect, and a parent that is right at the acknowledgement. |

## Tests that passed, and had become empty

They were found by reading each use of a suspension, and then by comparing the coverage of the tests without random models against `a46fcb10`.

| Test | What it protected | Verdict |
|---|---|---|
| `TestALateWaitCollectsTheSignalsSinceItsCauseInOrder`, `TestTheIDOfACollectedSignalIsKeptWithItsInstance`, `TestWithinAMillisecondTheLogDecidesWhatAWaitHasMissed`, `TestALateWaitDoesNotCollectWhatItsInstanceHasHad`, `TestAnInstanceDoesNotCollectTheSignalThatStartedIt`, `TestWhatFollowsASignalCountsFromNoEarlierThanItsWait`, `TestAFloodOfSignalsDisplacesNoneThatIsRetained`, `TestEachSignalEndsOneCallOfALoop`, `TestASignalCountsEveryInstanceThatCollectsItOnce`, `TestAQueuedSignalReachesTheWaitBehindASpreadCall` (now `TestACollectedSignalReachesTheWaitBehindASpreadCall`), `TestAQueuedSignalWithLargeVariablesReachesManyWaitsInBoundedEntries` (now `TestACollectedSignalWithLargeVariablesReachesManyWaitsInBoundedEntries`), `TestTheSpreadChildrenOfAResumedParentGetASignalThatATimerHasThrown` (now `TestTheSpreadChildrenOfALateParentGetASignalThatATimerHasThrown`) | The collection of missed signals. | Kept, with a late token. |
| `TestAWaitBehindAQueuedResultGetsOnlyTheMessagesSinceThat` (now `TestAWaitBehindALateResultGetsOnlyTheMessagesSinceThat`), `TestAWaitBehindALateConditionCountsFromTheWriteThatMadeItTrue`, `TestAMigratedTokenKeepsItsTime` | The time from which a wait counts. | Kept, with a late token. |
| `TestADeadlineDoesNotPassAMailboxThatAnswers`, `TestTwoWaitsForOneMessageTakeABacklogWithoutAskingAgain`, `TestAMessageForOneItemDoesNotPassAnEarlierInputOfTheBacklog` (now `TestAMessageForOneItemDoesNotPassAnEarlierQueuedInput`), `TestOneItemsTurnFiresNoDeadlineAheadOfAnotherItemsMessage`, `TestARunOfMessagesDoesNotGoOnToAWaitThatAnEarlierOneWillEnd` | Owed messages come first. | Kept, with an outage. |
| `TestResumedItemsThatShareKeysTakeTheirMessagesInOrderWithoutAPause` (now `TestItemsThatShareKeysTakeBufferedMessagesInOrderWithoutAPause`) | No pause, and order. | Kept, with buffered messages. It wants order within each key, since items are not ordered against each other. |
| `TestTheSignalsThatQueueAtAnInstanceAreBounded` | A known issue. | It counted signals that had been taken. It now counts the queue in an outage. |
| `TestASuspendedInstanceThatIsRepairedToStayInItsScopeIsStillInterrupted` (now `TestATokenThatIsHeldInItsScopeIsStillInterrupted`) | A wait stays in line. | It passed because the instance ended anyway. It now holds the token, and wants the message. |
| `TestAWriteThatWasQueuedBehindTheLastResultIsMadeBeforeTheEnd` | Old queued writes. | Kept, with stored rows. |
| `TestAResumptionIsLinearInTheEarlyWrites` | The cost of a resumption. | Stricter: `TestAResumptionCostsNothingForTheWritesOfItsSuspension`. |
| `TestAResumedItemDoesNotWaitForTheShardOfAnothersKey` | Items do not wait for each other. | Deleted. `TestAnUnansweredWaitOfOneItemDoesNotHoldUpTheOthers` has that. |
| `TestEachRepairedTokenCountsFromItsOwnRepair`, `TestAMigrationDuringALongSuspensionKeepsTheMessage` | Outcomes that took a mechanism. | Left. They still state a promise, which now holds without one. |

The comparison led to three new tests: a deadline takes an earlier offer along, lapsed signals are collected, and a stored pin's message is taken.
Three things that those tests reached at `a46fcb10` are not reached by them now: the queueing of a family's next overdue timer behind a blocked item, the queueing of a batch operation's turn, and the lapsing of a stored backlog when its instance ends.

## Tests that ee605a33 edited or deleted

| Test | What it protected | Verdict |
|---|---|---|
| The harness of process | An empty instance ends. | **Weakened:** it excused any instance that had ever been resumed, and ran no release. It now excuses only a held end, and releases as a shard does. |
| The check that foreseeing changes nothing, and the pauses of a suspended run | Removed mechanisms. | Rightly gone. |
| `TestShardsActLikeOneMachine` | Shards equal a plain engine. | Stricter in repairs, members and replies. **Weaker in one respect:** it suspends only a calm cluster, and no longer in a burst. The causal test still does. |
| `TestEachInputReachesJustTheWaitsThatItsTimeAllows` | Times of waits. | Stricter by one excuse. Its skew was left as a choice among four zeros, which is removed. |
| `TestBufferedMessagesOfTwoKeysKeepTheirOrderDespiteTheClocks`, `TestAQueuedResultStaysBeforeALaterMessageDespiteTheClocks`, `TestAMessageBehindACollectedSignalIsTakenAlthoughTheClocksSeemToAgree`, `TestOnlyWhatExpiresWithinTheMarginWaitsItOut` | Offsets between shards. | Rightly deleted here, since a shard no longer sees any. Only the tests of the cluster's time protect that now. |
| `TestAMessageBehindACollectedSignalIsTakenWhateverTheClocksSay`, `TestAChainOfAnyLengthLosesNeitherAMessageNorASignal`, `TestAWaitOnAShardWhoseClockIsBehindDoesNotHideAnOlderClaim` | The same, with late waits. | Their skew had been set to zero, and the first and the last were empty. Those now have a late token, and names without clocks. |
| The script `message_time_to_live` | Doubt favours the wait. | Its clock moved by 200 ms, because a wait now counts from the later bound of its entry. That is sound only while a leader waits that out. |
| `TestATimerDoesNotPassTheSignalOfALateWaitInAnOutage`, `TestAMessageWhoseTakerIsDownAfterALossIsNotDeliveredAgain`, `TestAParentThatWasCutOffShowsItsChildsAcknowledgedIncident`, `TestASignalDoesNotReachAWaitAtTheEndOfItsOwnLongChain` | Four known issues. | Rightly made ordinary, or replaced by a stricter one. |
| `TestClocksAreTrustedUnlessARoundTripShowsThatTheyDiffer`, `TestAnEnvelopeIsSentAgainWithTheOffsetThatItsReceiptShowed`, `TestALeaderSendsNothingUntilItKnowsTheTime` | The measuring of offsets in `shardhost`. | Rightly deleted. No receipt is measured any more. |

## The checkers

`e2e/promisecheck` now judges every journal: a suspended instance queues nothing, and fires, throws and ends nothing. The story `queue` became `intake`, and `held` and `unanswered` are new.
Its rules for queued inputs stay for the run that upgrades. It catches all 51 planted violations, of which nine are new or rewritten. The simulation's random models check the same of each journal.
`millrace verify` suspends no instance, so it had no model of the queue to replace.
