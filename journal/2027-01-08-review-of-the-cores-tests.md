# Do the tests still protect what they did before the new core?

The new core deleted about 170 tests and changed many more. Someone who had not written it compared them with `55b86ba7`, and planted the bugs of the design's model in the engine.

## The tests that changed

Most of the deleted tests were about predictions, barriers and the horizon, which no longer exist. Their cases are the scripts in `internal/process/testdata/order`, which run on shards too.
The expected failures of the issues that the design calls fixed are now ordinary assertions, with one exception in the table.

| Change | Verdict |
|---|---|
| An endless loop of throws was dropped from `TestEveryStartIsAcknowledged`. | **It hid a bug**, [endless-work-holds-reply](bugs/2027-01-02-endless-work-holds-reply.md). |
| Forty endless circles may keep more than 512 `Settle` envelopes. | **It hid a bug.** With 4,556 waiting, another process's hold of 30 ms was settled after 1 s. A `Settle` without room now asks again after 20 ms, and doubles that pause. |
| A busy instance must acknowledge a fifth of its requests under load, where it was half. | It follows from the queue, but **hid** that accepted signals can take over 5 s, which is now [listed](bugs/2027-01-02-unfit-signals-accepted.md). |
| The test of large publications beside a dead shard came to send only those that need not wait. | **It hid** [held-requests-crowd-out-starts](bugs/2027-01-08-held-requests-crowd-out-starts.md). |
| `verify` judges a signal in an outage only if its node could reach the name's shard. | **Too loose.** It took that shard from the signal's own replies, so a signal that was always refused was never judged. It now takes it from any signal of the name. |
| `verify` lets a late wait take a signal that was acknowledged after its cause, or up to 100 ms before. | It follows P3. It had no test, and now has one on either side. |
| `FuzzStorm` lets a late wait take such a signal. | It follows P3. It bounds the causes that are timers and requests, and not a child's result or a throw, which `signal_missed_test.go` covers. |
| The chain of 150 links requires that nothing is lost, and no longer that its last wait is open at the acknowledgement. | Sound. It sends a message without a time to live and a signal before the chain has ended, with clocks a minute apart. Chains of 64 links must still be followed. |
| Branching circles are bounded by their envelopes and instances, and must end. | Stricter. |
| The cases of pauses have 20 turns for 74, and 200 items for 400. | Sound. The old sizes passed a limit of 64 pauses that is gone, and now end in `RUN_TOO_LONG`. The case with 200 items still pauses far more than 64 times. |
| `verify` excuses a late signal if its subscriber had a message wait that may be unanswered while a shard is down. | It follows P3, and has a test on either side. It does not ask whether the dead shard is that wait's, so it also excuses waits that opened in the outage on live shards. Answered waits are judged as before. |
| `TestManyIncidentsOfOneInstanceAreResolvedOnceInBoundedSlices` also runs the due work between slices. | Sound. The bound on a slice is unchanged, and the rest has one of its own. |

## The model's planted bugs

Each was planted in `d5de7b60`, as the nearest change to the engine, and the table names one test that then failed. A name in lower case is a script of `TestScripts`.
The model has 46. One, `job-ignored`, is how the engine behaves, and is the known issue [slow-link-hides-clock](bugs/2027-01-08-slow-link-hides-clock.md). Of the other 45, the tests caught 44.

| Bug | Caught by |
|---|---|
| `signal-wait-not-held` | `TestAnEvaluationIsAnsweredOnceItsSignalWaitsAreOpen` |
| `repeat-not-recognized` | `TestAStartWaitsForTheSignalWaitsOfAllItsBufferedMessages` |
| `one-hop-hold` | `TestAStartWaitsForWhatFollowsAChildThatEndsAtOnce` |
| `no-backfill`, `physical-time`, `no-last-signal`, `no-replay` | `TestALateWaitCollectsTheSignalsSinceItsCauseInOrder` |
| `trust-clocks` | `TestABriefDelayDoesNotHideThatAMailboxsClockIsBehind` |
| `throw-not-held` | `TestABusyInstanceAcknowledgesEachRequestInItsTurn` |
| `broadcast-ignores-next-wait` | `signal_after_signal` |
| `no-extension` | `TestAWaitThatAQueuedInputEndsExtendsItsMessagesOnce` |
| `age-only` | `TestAMessageSentOnSightOfItsWaitIsTakenAlthoughTheClocksDiffer` |
| `replay-unheld` | `TestALateWaitDoesNotCollectTheSignalThatCausedIt` |
| `result-not-held`, `termination-not-held`, `call-not-held`, `no-tombstone` | `call_cancelled` |
| `broadcast-not-held` | `TestASignalForManyWaitsOfOneInstanceWaitsForTheirThrows` |
| `hold-blocks-rest` | `TestARequestFollowsAChainOfThrownSignals` |
| `publication-not-held` | `TestAnAcknowledgedMessageIsNotOvertakenByAJobsResult` |
| `taker-not-held` | `TestAMessageThatARepeatedOfferLeavesOutIsAcknowledgedWithTheRestOfItsRun` |
| `owed-always-first`, `no-fence` | `TestAnUnansweredWaitOfOneItemDoesNotHoldUpTheOthers` |
| `owed-never-first`, `resume-does-not-ask` | `TestAnEarlierInputDoesNotOverwriteWhatWasSetInASuspension` |
| `input-during-run` | `TestABindingThatNoLeaderAnswersDoesNotHoldUpATimer` |
| `buffered-not-held` | `message_order` |
| `open-not-held` | `TestARequestWaitsForTheSignalOfASuccessorThatHasEnded` |
| `resume-not-held` | `suspended_inputs_keep_their_order` |
| `hold-blocks-mailbox` | `TestAPublicationDoesNotWaitForAnOfferThatNeverCarriedIt` |
| `replay-to-all` | `TestASignalPassesOverTheInstanceThatItStartsWhileALossIsRepaired` |
| `always-earliest` | `TestWithGoodClocksAMessageThatHasJustExpiredIsNotTaken` |
| `close-releases-reply` | `message_non_interrupting` |
| `declined-offer-revives`, `late-inputs-unordered`, `never-decline` | `message_declined_offer` |
| `close-ends-offer` | `TestTheChildrenOfAnInterruptedCallTakeNoLaterMessage` |
| `no-last-taken` | `TestTheInstanceThatAReferredMessageStartsTakesTheNextOneAndNoEarlierOne` |
| `replay-at-tail` | `TestACollectedSignalGoesAheadOfALaterResult` |
| `no-run-bound` | `TestAnEndlessLoopOfCallsEndsInAnIncident` |
| `timer-flushes-queue` | `TestAFullQueueRefusesRequestsButNotACancellation` |
| `stale-parking` | `suspended_wait_is_parked` |
| `no-hop-limit` | `TestAStartThatLeadsIntoAnEndlessCircleIsAcknowledged` |
| `stays-as-they-arrive` | `TestALoopWithLongTurnsDoesNotFallEverFurtherBehind` |
| `backfill-rounded-late` | **None**, where the clocks may agree. `TestAMessageBehindACollectedSignalIsTakenAlthoughTheClocksSeemToAgree` now does. |
