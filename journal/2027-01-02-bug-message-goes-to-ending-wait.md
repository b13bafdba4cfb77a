# In a pause, a message went to a wait that an earlier event would end

**How it showed.** A subprocess waited for the messages a and b, and a led to a terminate end event. Behind the subprocess was another wait for b. A suspended instance was sent a and then b.
The inner wait took b, and the outer one never got it, as it does without the suspension. The variables of b were written. This was found by comparing random models with and without a suspension.

**Cause.** A message that arrives in a pause ends an open wait at once, and only its result is postponed. What the earlier paths will do to that wait, and which other waits they will open, is not known until they have run.

**Fix.** The wait still takes the message at once, because a later timer, job result or published message would otherwise end it first. But for a message that was sent to the instance's key, that choice can now be taken back
(`internal/process/turns.go`). If earlier work terminates the element at which the message waits for its turn, ends the activity on whose non-interrupting boundary it waits, or ends all else in the subprocess in which it is to start an event subprocess, the message returns to the inbox.
It [keeps its place](2027-01-02-bug-inbox-variables-at-fork.md) in the order of arrival. A timer, a signal or a sent message that would end a wait whose message is in the inbox now waits for its turn too.

**Still open.** A published message does not return. Without the pause it might have gone to another instance, and its sender has been told who took it. Passing it on would mean holding back its key's later messages
[until the suspension ends](2027-01-02-bug-interruption-cuts-off-paths.md). Keeping it in this instance's inbox instead has not been tried.

A sent message does not return if a later one of its name stays taken, because the two would change their order. Nor does it if a modification or the resolution of an incident has come since, whose paths run ahead of it,
if the inbox has no room, if its variables are on disk, or if it came from the inbox and a loop has made 32 turns since. One element returns only the latest 1,400 or so messages, and fewer if the inbox is long.
Event subprocesses are taken back only if there are at most 100 of them, and not from the process itself or an ad-hoc subprocess. And a wait that a later input has closed is not opened again for a message that returns.

**Test.** In `internal/process/inbox_test.go`, `TestAnOpenWaitTakesNoMessageIfAPostponedResultWillEndIt`, `TestAMessageFromTheInboxGoesToNoWaitThatAnEarlierOneWillEnd` and `TestAMessageBeginsNoPathOnAnActivityThatAnEarlierOneWillEnd` fail without the fix.
`TestALaterRepairTakesNoMessageAwayFromItsWait`, `TestALoopDoesNotReturnAMessageForEver` and `TestATimerDoesNotBeatAnEarlyMessageBehindAnInterruptingOneOfItsName` each fail without one of its limits.
`TestAPublishedMessageGoesToNoWaitThatAPostponedResultWillEnd` and `TestAMessageDoesNotReturnBehindALaterOneOfItsName` are expected to fail.

The code before and after the fix was compared on 24,000 random models that are dense with messages, forks, boundary events and terminate end events. Each got up to seven inputs, with and without a pause.
Without a pause, no outcome changed. A pause changed the outcome of 9,284 before, and of 68 after. All 68 are among the 9,284, although two of them had differed only in the order of their paths.
With deadlines that fall due while the instance catches up, the numbers were 1,186 and 7 of 3,000. For the usual random models they were 45 and 3 of 12,000.

**Cost.** The journal has the new event `MESSAGE_RETURNED`, which repeats the message's variables, and a reader who computes variables must know it. Snapshots have new fields.
A message that returns and finds no other wait never writes its variables, as without the pause. An activity with many items can take and return one message for each item. A search still shows the first subscription as correlated.

**Review.** A second person compared the code before and after the fix on random models that also had event subprocesses, event-based gateways and multi-instance activities, and probed its limits. Five cases had become worse. All are mended, and each has a test in `internal/process/inbox_test.go`.

- One step took 37 s to return 55,000 messages to an inbox that held 65,000, because each moved all the others and that work was not counted (`TestAStepReturnsOnlySoManyMessages`). It now takes under 0.1 s.
- An event subprocess that waited for its turn kept its scope from completing, and so took a message that was for a later wait (`TestAMessageStartsNoEventSubprocessInAScopeThatAnEarlierOneWillComplete`).
- The other three are told [with the fork](2027-01-02-bug-inbox-variables-at-fork.md) and [with the decision](2027-01-02-bug-decision-reorders-inbox.md).

After that, on 12,000 new models, a suspension changed the outcome of 3,780 before the fix and of 25 after it, none of them new. In those of an earlier run that were read, a message's variables triggered a conditional event, or a wait had taken a later message meanwhile.
With deadlines that fall due while the instance catches up, the numbers were 453 and 4 of 1,500. Random repairs, suspensions, snapshots and paging on 6,000 more models reached no assertion, and took no two messages of one name out of order.
`MESSAGE_RETURNED` and `MESSAGE_CONSUMED` carry no request id, so a reader who counts by that id sees each message once. The five mends have had no review of their own.
