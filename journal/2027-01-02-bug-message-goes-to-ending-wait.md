# In a pause, a message went to a wait that an earlier event would end

**How it showed.** A subprocess waited for the messages a and b, and a led to a terminate end event. Behind the subprocess was another wait for b. A suspended instance was sent a and then b.
The inner wait took b, and the outer one never got it, as it does without the suspension. The variables of b were written. This was found by comparing random models with and without a suspension.

**Cause.** A message that arrives in a pause ends an open wait at once, and only its result is postponed. What the earlier paths will do to that wait, and which other waits they will open, is not known until they have run.

**Fix.** The wait still takes the message at once, because a later timer, job result or published message would otherwise end it first. But for a message that was sent to the instance's key, that choice can now be taken back
(`internal/process/turns.go`). If earlier work terminates the element at which the message waits for its turn, ends the activity on whose non-interrupting boundary it waits, or ends all else in the subprocess in which it is to start an event subprocess, the message returns to the inbox.
It [keeps its place](2027-01-02-bug-inbox-variables-at-fork.md) in the order of arrival. A timer, a signal or a sent message that would end a wait whose message is in the inbox now waits for its turn too.
If other waits have taken later sent messages of its name, each of those waits gets the message before its own, and the last message returns. So their order stays.

**Still open.** A published message does not return. Without the pause it might have gone to another instance, and its sender has been told who took it. Passing it on would mean holding back its key's later messages
[until the suspension ends](2027-01-02-bug-interruption-cuts-off-paths.md).

Keeping it in this instance's inbox was built and left out. It mended 89 of 12,000 random models, but dropped the variables of acknowledged messages that are written now.
An instance that is behind cannot judge a time to live by the clock, and a kept message had to expire when a later one of its name interrupted a scope.

A sent message does not return if a later one of its name is at a non-interrupting event or cannot return itself, because the two would change their order. Nor does it if a modification or the resolution of an incident has come since,
whose paths run ahead of it, if the inbox has no room, or if it came from the inbox and a loop has made 32 turns since. Variables on disk count as 1 MiB. The return was tried without the limits for repairs and loops, and their tests show what broke. One element returns only the latest 1,400 or so messages, and fewer if the inbox is long or many later messages have to move.
Event subprocesses are taken back only if there are at most 100 of them, and not from the process itself or an ad-hoc subprocess. And a wait that a later input has closed is not opened again for a message that returns.
An event-based gateway is journalled as completed when its wait takes the message, and an entry never changes. So it stays completed if the message returns, although its path does not run.

Holding back a timer while an earlier message may still return was also left out, because a message that was published after the deadline then took the wait.
Closing the wait to published messages alone would mend that, and has not been tried.

**Test.** In `internal/process/inbox_test.go`, `TestAnOpenWaitTakesNoMessageIfAPostponedResultWillEndIt`, `TestAMessageFromTheInboxGoesToNoWaitThatAnEarlierOneWillEnd` and `TestAMessageBeginsNoPathOnAnActivityThatAnEarlierOneWillEnd` fail without the fix.
`TestALaterRepairTakesNoMessageAwayFromItsWait`, `TestALoopDoesNotReturnAMessageForEver` and `TestATimerDoesNotBeatAnEarlyMessageBehindAnInterruptingOneOfItsName` each fail without one of its limits.
`TestAMessageWhoseWaitEndsTakesTheWaitOfTheNextOne` and `TestAMessageWhoseVariablesAreOnDiskReturns` each fail without their part of the fix.
`TestAPublishedMessageGoesToNoWaitThatAPostponedResultWillEnd`, `TestAMessageDoesNotDisplaceALaterOneFromANonInterruptingEvent` and `TestAGatewayWhoseMessageReturnsIsJournalledAsTerminated` are expected to fail.

On 24,000 random models that are dense with messages, a pause changed the outcome of 9,284 before the fix and of 68 after it. Without a pause, no outcome changed.

**Cost.** The journal has the new event `MESSAGE_RETURNED`, which repeats the message's variables, and a reader who computes variables must know it. Snapshots have new fields.
A message that returns and finds no other wait never writes its variables, as without the pause. An activity with many items can take and return one message for each item. A search still shows the first subscription as correlated.

**Review.** Two reviews found eight faults. All are mended, and each has a test in `internal/process/inbox_test.go`.
The work of returning and of moving messages was unbounded, and one step took 37 s. A postponed event subprocess kept its scope from completing. A moved message displaced one at a non-interrupting event, and another lost the token that it had moved to.
The other three are told [with the fork](2027-01-02-bug-inbox-variables-at-fork.md) and [with the decision](2027-01-02-bug-decision-reorders-inbox.md).

A third review read those mends and ran about 130,000 random models that are dense with messages, four times each, with suspensions, repairs, small budgets and variables on disk.
It checked the order and the counts of the backlog after every step, and the replayed state at the end. About 5,000 of the models also had snapshots and paging checked at every step, and 1,500 more ran through shards.
Nothing panicked, and no replay differed. It found no fault in this fix, and [an older one](2027-01-02-bug-inbox-look-fills-step.md) beside it.
A few messages never wrote their variables. In those that were read, the message's event held them until a listener or a termination was done, which does not depend on a pause.
A result that has output mappings, or that is partly for an inner scope, is written when its element is left. These events were terminated before that, and the journal keeps their variables.
Another person found `TestAnOpenWaitTakesNoMessageIfAPostponedResultWillEndIt` stricter than before. Its old case must now pass, in each kind of pause, and its history is checked.
