# In a pause, a message went to a wait that an earlier event would end

**Closed.** An instance now [takes one input at a time](../2027-01-08-one-input-at-a-time.md). The code and the tests that this entry names are gone, and their cases are in `internal/process/testdata/order`.

**How it showed.** A subprocess waited for the messages a and b, and a led to a terminate end event. Behind the subprocess was another wait for b. A suspended instance was sent a and then b.
The inner wait took b, and the outer one never got it, as it does without the suspension. The variables of b were written. This was found by comparing random models with and without a suspension.

**Cause.** A message that arrives in a pause ends an open wait at once, and only its result is postponed. What the earlier paths will do to that wait, and which other waits they will open, is not known until they have run.

**Fix.** The wait still takes the message at once, because a later timer, job result or published message would otherwise end it first. But for a message that was sent to the instance's key, that choice can now be taken back
(`internal/process/turns.go`). If earlier work terminates the element at which the message waits for its turn, ends the activity on whose non-interrupting boundary it waits, or ends all else in the subprocess in which it is to start an event subprocess, the message returns to the inbox.
It [keeps its place](2027-01-02-inbox-variables-at-fork.md) in the order of arrival. A timer, a signal or a sent message that would end a wait whose message is in the inbox now waits for its turn too.
If other waits have taken later sent messages of its name, each of those waits gets the message before its own, and the last message returns. So their order stays.

A timer or a signal also waits for its turn if it would end a wait to which a message may yet return. A wait that such an event, or any other postponed interruption, will end stays open for the earlier messages alone.
The shard declines a published message for it, as if it had closed. A suspended instance refuses the result of a task if a preview shows that a returning message interrupts it first.

**Still open.** A published message does not return. Without the pause it might have gone to another instance, and its sender has been told who took it. Passing it on would mean holding back its key's later messages
[until the suspension ends](2027-01-02-interruption-cuts-off-paths.md).

Keeping it in this instance's inbox was built and left out. It mended 89 of 12,000 random models, but dropped the variables of acknowledged messages that are written now.
An instance that is behind cannot judge a time to live by the clock, and a kept message had to expire when a later one of its name interrupted a scope.

A sent message does not return in the following cases. The return was built without each limit, and the test beside it shows what broke.

- A later message of its name is at a non-interrupting event, or cannot return itself. The later one went to a wait that it would never have reached (`TestAMessageDoesNotDisplaceALaterOneFromANonInterruptingEvent`).
- A modification or the resolution of an incident has come since. Its paths run ahead, and took the message from its rightful wait (`TestALaterRepairTakesNoMessageAwayFromItsWait`).
- It came from the inbox, and a loop has made 32 turns since. The loop never ended (`TestALoopDoesNotReturnAMessageForEver`).
- The inbox has no room, where variables on disk count as 1.5 MiB. The instance grew to 7 MB (`TestMessagesThatReturnDoNotOverfillTheInstance`).
- One element has more than about 1,400 messages, or fewer if the inbox is long or many later messages have to move. One step took 37 s (`TestAStepReturnsOnlySoManyMessages`, `TestAStepMovesOnlySoManyMessages`).
- It is to start an event subprocess, and 100 later ones are too. In a nearly full instance with 10,000 of them, steps took up to 1 s (`TestEventSubprocessesThatCannotBeTakenBackCostLittle`).
- It is to start an event subprocess in an ad-hoc subprocess with a worker or a completion condition. A client's later completion took the message away (`TestALaterCompletionOfAnAdHocSubprocessTakesNoMessageFromItsEventSubprocess`).

Nor does it return from an event subprocess of the process itself. Without the pause the instance would have ended and refused it. But it has been acknowledged, and no wait could take it afterwards, so a return would lose it.

A wait that a later message has ended is not opened again for a message that returns. And an event-based gateway is journalled as completed when its wait takes the message, so it stays completed if that returns.
For both, the message was made to wait in the inbox for its turn, like a timer. That hides the later messages of its name from their waits, which other inputs can then end (`TestAMessageAtAGatewayHidesNoLaterOneOfItsName`).
Of 20,000 random models, the rule for later messages changed one from right to wrong, and the rule for gateways nine, though they mended 39 and 246. Both were left out.

The result of a task still beats a message that returns if the instance is paused but not suspended, or if the preview cannot tell. That is [the same race](2027-01-02-result-overtakes-condition.md) as with a condition: a result that was put off could lose to the task's timer.

**Test.** In `internal/process/inbox_test.go`, `TestAnOpenWaitTakesNoMessageIfAPostponedResultWillEndIt`, `TestAMessageFromTheInboxGoesToNoWaitThatAnEarlierOneWillEnd` and `TestAMessageBeginsNoPathOnAnActivityThatAnEarlierOneWillEnd` fail without the fix.
`TestALaterRepairTakesNoMessageAwayFromItsWait`, `TestALoopDoesNotReturnAMessageForEver` and `TestATimerDoesNotBeatAnEarlyMessageBehindAnInterruptingOneOfItsName` each fail without one of its limits.
`TestAMessageWhoseWaitEndsTakesTheWaitOfTheNextOne` and `TestAMessageWhoseVariablesAreOnDiskReturns` each fail without their part of the fix.
`TestAPublishedMessageGoesToNoWaitThatAPostponedResultWillEnd`, `TestAMessageDoesNotDisplaceALaterOneFromANonInterruptingEvent` and `TestAGatewayWhoseMessageReturnsIsJournalledAsTerminated` are expected to fail.

In `internal/process/return_test.go`, `TestALaterTimerOrSignalDoesNotBeatAMessageThatReturns`, `TestASuspendedInstanceRefusesAResultThatAReturningMessageWillInterrupt` and
`TestAMessageStartsNoEventSubprocessInAnAdHocSubprocessThatAnEarlierOneWillComplete` fail without their parts of the fix, and so does `TestAWaitThatIsKeptForAReturningMessageTakesNoPublishedOne` in `internal/shard`.
`TestALaterMessageDoesNotBeatOneThatReturns` and `TestMoreThanAHundredEventSubprocessesAreTakenBack` are expected to fail.

On 24,000 random models that are dense with messages, a pause changed the outcome of 9,284 before the fix and of 68 after it. Without a pause, no outcome changed.
Holding back timers and signals, and the return from ad-hoc subprocesses, were judged on three further runs of about 58,000 models in all, which are dense with messages, timers and signals.
A pause changed the outcome of 929 before and of 271 after. None became worse, and without a pause every journal stayed the same.
With a denser generator, new seeds of `FuzzRandomModels`, `FuzzRandomRepairs` and `FuzzPlacementChangesNoHistory` held. Two of 6,000 comparisons with paused copies differed, with and without this change. One is the order of local variables, and in the other a user task with a canceling listener has an incident in place of a job, which is [another bug](2027-01-02-listener-misses-variables.md).

**Cost.** The journal has the new event `MESSAGE_RETURNED`, which repeats the message's variables, and a reader who computes variables must know it. Snapshots have new fields.
A message that returns and finds no other wait never writes its variables, as without the pause. An activity with many items can take and return one message for each item. A search still shows the first subscription as correlated.
A timer that is held back is journalled as fired only in its turn, and its path never began before that. Beside an endless loop it waits for up to 3 s, like any timer that interrupts a scope. Until then its element refuses a modification, and a search shows its message subscription as open.

**Review.** Two reviews found eight faults. All are mended, and each has a test in `internal/process/inbox_test.go`.
The work of returning and of moving messages was unbounded, and one step took 37 s. A postponed event subprocess kept its scope from completing. A moved message displaced one at a non-interrupting event, and another lost the token that it had moved to.
The other three are told [with the fork](2027-01-02-inbox-variables-at-fork.md) and [with the decision](2027-01-02-decision-reorders-inbox.md).

A third review read those mends and ran about 130,000 random models that are dense with messages, four times each, with suspensions, repairs, small budgets and variables on disk.
It checked the order and the counts of the backlog after every step, and the replayed state at the end. About 5,000 of the models also had snapshots and paging checked at every step, and 1,500 more ran through shards.
Nothing panicked, and no replay differed. It found no fault in this fix, and [an older one](2027-01-02-inbox-look-fills-step.md) beside it.
A few messages never wrote their variables. In those that were read, the message's event held them until a listener or a termination was done, which does not depend on a pause.
A result that has output mappings, or that is partly for an inner scope, is written when its element is left. These events were terminated before that, and the journal keeps their variables.
Another independent review found `TestAnOpenWaitTakesNoMessageIfAPostponedResultWillEndIt` stricter than before. Its old case must now pass, in each kind of pause, and its history is checked.

A fourth review read the holding back of timers and signals, and saw the tests fail without each part of it. It found one fault, which is mended. A wait that had declined a published message gave the time of its real closing as its departure.
That began the message's time to live again, so one that had expired an hour earlier was taken after the resumption. The shard now keeps the time of the first decline (`TestAWaitThatIsKeptForAReturningMessageRevivesNoExpiredOne`).
The guard that keeps a run of messages from such a wait had no test, and now has `TestARunOfMessagesDoesNotGoOnToAWaitThatIsKeptForAReturningOne`.
In 9,400 random models with suspensions, small budgets and repairs, about 2,400 waits were closed to publications. None opened to them again or was left behind, and no replay or snapshot differed.
In one model, with and without this change, a returning message led to a wait that the harness's forecast for that step does not allow for. No effect on a client is known.
Another 4,700 models ran through shards with restarts, splits and repeated envelopes. No published message was lost, doubled or out of order, but in 11 of them [an older fault](2027-01-02-closed-waits-take-turns.md) kept the envelopes from coming to rest.
A timer that is held back also [waits for the catalog](2027-01-02-timer-waits-for-decision.md) if the message before it does. Its path did so before, and now its `TIMER_FIRED` does too.

A fifth review saw the test of the first decline's time fail without it, and found no fault by reading. The row is deleted when the wait closes, and it names no message, so no offer counts as a repeat of it.
It also built a case in which the harness's forecast fails. The harness judges a step by the element that first takes the message, but the same step can return that message to a wait that leads elsewhere.
An acknowledgement does not rely on that. It waits for the waits that the step has opened, and asks `HeadsFor` after the step, which allows for every goal of the model while a result is postponed (`TestAnInstanceHeadsForWhatAReturningMessageLeadsTo`).
The harness is unchanged, so a new random model can still fail `checkChains` in this way.
