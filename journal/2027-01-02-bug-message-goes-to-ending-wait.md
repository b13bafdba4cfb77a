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

Keeping it in this instance's inbox, with its correlation key and time to live, was built and left out. On 12,000 random models it mended 31 with a suspension and 58 with a decision.
But in three scripted cases it dropped the variables of an acknowledged message, which are written now and are also written without a pause, or would have gone to another instance.

- An instance that is behind cannot judge the time to live by the clock, so a kept message expired with the first input after that time. With a time to live of zero and a decision before the next wait, any unrelated message made it vanish.
  Without that rule, a wait that a later job result had opened took an expired message.
- A later message of its name and key interrupted a scope before any wait had taken the kept one. The kept one had to expire, because it would otherwise have been taken out of order.
- A message for a non-interrupting event was taken back and found no further wait, so nothing at all handled it. This one can be avoided by leaving such messages where they are.

Writing the variables when the message is kept would apply the output mappings of two waits for one message, and writing them when it expires would overwrite later ones.

A sent message does not return if a later one of its name is at a non-interrupting event or cannot return itself, because the two would change their order. Nor does it if a modification or the resolution of an incident has come since,
whose paths run ahead of it, if the inbox has no room, or if it came from the inbox and a loop has made 32 turns since. Variables on disk count as 1 MiB. The return was tried without the limits for repairs and loops, and their tests show what broke. One element returns only the latest 1,400 or so messages, and fewer if the inbox is long or many later messages have to move.
Event subprocesses are taken back only if there are at most 100 of them, and not from the process itself or an ad-hoc subprocess. And a wait that a later input has closed is not opened again for a message that returns.

Holding back a timer like an interruption, while an earlier message of its wait's name may still return, was tried and left out. It mended a scripted case, and 1 of the 14 models in 8,463 whose outcome a suspension still changed.
But the message wait has to stay open for the return. If nothing returned, a message that was published after the deadline took that wait, and the timer never fired.
Closing the wait to published messages alone would mend that, and has not been tried.

**Test.** In `internal/process/inbox_test.go`, `TestAnOpenWaitTakesNoMessageIfAPostponedResultWillEndIt`, `TestAMessageFromTheInboxGoesToNoWaitThatAnEarlierOneWillEnd` and `TestAMessageBeginsNoPathOnAnActivityThatAnEarlierOneWillEnd` fail without the fix.
`TestALaterRepairTakesNoMessageAwayFromItsWait`, `TestALoopDoesNotReturnAMessageForEver` and `TestATimerDoesNotBeatAnEarlyMessageBehindAnInterruptingOneOfItsName` each fail without one of its limits.
`TestAMessageWhoseWaitEndsTakesTheWaitOfTheNextOne` and `TestAMessageWhoseVariablesAreOnDiskReturns` each fail without their part of the fix.
`TestAPublishedMessageGoesToNoWaitThatAPostponedResultWillEnd` and `TestAMessageDoesNotDisplaceALaterOneFromANonInterruptingEvent` are expected to fail.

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
`MESSAGE_RETURNED` and `MESSAGE_CONSUMED` carry no request id, so a reader who counts by that id sees each message once.

A third person attacked the moving of messages to the next wait and the keeping of published ones, together with those five mends. Keeping published messages did not survive, as told above. Moving had three faults, all mended.

- A message that moved to a non-interrupting event displaced one that had reached it in time, and that missed its wait (`TestAMessageDoesNotDisplaceALaterOneFromANonInterruptingEvent`). No message moves there now.
- Moves counted as too little work, so a step with 18,000 postponed messages took 0.35 s (`TestAStepMovesOnlySoManyMessages`).
- Together with the return from event subprocesses, it terminated the token that a message had moved to (`TestAMessageForAnEventSubprocessThatIsTakenBackGoesToTheWaitOfTheNextOne`).

After that, on 22,550 models with event subprocesses, event-based gateways and multi-instance activities, a suspension changed the outcome of 170 without moving and of 47 with it, none of them new. No outcome changed without a pause.
No variables went unwritten that had been written before, and the last message of each name always wrote last. Random repairs, snapshots, paging and messages of 900 KiB on 2,800 more models reached no assertion.
The three latest mends have had no review of their own.
