# An interrupting event in a paused instance cut off the paths of earlier events

**Closed.** An instance now [takes one input at a time](../2027-01-08-one-input-at-a-time.md). The code and the tests that this entry names are gone, and their cases are in `internal/process/testdata/order`.

**How it showed.** A suspended instance got two signals inside a subprocess, and then one on the subprocess's boundary. Without the suspension the first two paths ran. With it they did not, although their variables were written. A message or a timer did the same to an instance that was paused for lack of budget.

**Cause.** An interrupting event terminated its scope when it was recorded, so that nothing inside took a further message. The paths that waited for their turn ended with it.

**Fix.** Such an event now joins the backlog (`internal/process/interruption.go`), whether it is a message, a signal, a timer, an error, an escalation, or a condition that a request has made true. The waits inside its scope close at once, so nothing later reaches them.
The event happens in its turn. If the earlier paths have ended the scope by then, it lapses, as it would have come too late without the pause. A timer then has not fired, and a message stays in the inbox for the next wait with its name and key.

**Still open.** The event waits for the end of any path without a loop. It interrupts a loop after 32 turns, and 1,024 steps or else 32 steps and 30 s. No bound can be right for every model. An endless loop must be interrupted after some number of turns,
or the acknowledged event is lost. Whether a loop ends cannot be decided, so some loop that would have ended later is interrupted too.

A timer interrupts any path after 32 steps and 3 s, because it must have moved its instance on within 5 s of its due time, and the path is by then past its deadline.
A cancellation takes effect after one step, because it is how an operator stops a runaway. That of a child by its parent, or of an ad-hoc subprocess's paths, takes effect at once. So does a message for an instance that is at its limit of 4 MiB, which has no room to wait in.

Two cases are not forced, but mending them needs a way to hold an event back without closing any wait. A published message that lapses in a suspended instance, or behind a long path, does not pass to another instance:
its sender has been told who took it, and holding it back would stop its key's later messages until the suspension ends. And an event subprocess interrupts an ad-hoc subprocess whose completion condition the earlier paths have met, because the paths that remain have lost their waits.

A small rule was tried for each. Both mended their case, did more harm elsewhere, and were undone.

- The suspended instance resumed a copy of itself, and declined the message if the wait ended in that preview. The next instance then took it. But declining takes the wait out of the key's line. After an operator had set a variable that kept
  the instance in its scope, the wait was open and never got the message (`TestASuspendedInstanceThatIsRepairedToStayInItsScopeIsStillInterrupted`).
- The paths of such an ad-hoc subprocess kept their waits, and the interruption lapsed once the completion condition was met. When it was not met, a path took a message that came after the interruption and was then terminated,
  so the next wait never got that message (`TestAnAdHocPathTakesNoMessageThatComesAfterItsInterruption`).

**Test.** `internal/process/interruption_test.go`. `TestAnInterruptionLetsEarlierPathsRun` fails without the fix for each kind of event, and so do `FuzzAPauseChangesNoOutcomeOfARandomModel` and `FuzzPlacementChangesNoHistory`, which now draw interruptions.
`TestOnlyATimerInterruptsAPathWithoutALoop` fails without the rule about loops.
`TestAnInterruptionWaitsForAPathThatTakesMinutes` is expected to fail, and so are `TestAnEventSubprocessDoesNotInterruptAfterAnEarlierCompletionCondition` and `TestAMessagePassesToTheNextTakerIfASuspendedInstanceWillLeaveItsScope` in `internal/shard`.
`FuzzAPauseChangesNoOutcomeOfARandomModel` meets the case of the ad-hoc subprocess at seed 9100448, where a worker throws an error behind the result that meets the condition.

**Cost.** The journal has the new event `INTERRUPTION_POSTPONED`, and an event for each wait that is closed early. Snapshots have new fields. An endless loop is interrupted only after those limits, and a modification of that scope is refused meanwhile. Only a timer or a cancellation stops a long multi-instance activity that never waits.
A paused instance first runs a step, or its backlog, before it takes a published message for such an event.

**Review.** An independent review found three faults, which are mended. A lapsed message with no time to live interrupted a later turn of its loop, and now expires (`MESSAGE_EXPIRED`). A briefly paused instance kept a message from the next taker. Searches showed the subscription that took it as deleted.
The tests are in the `interruption_test.go` of `internal/shard` and of `internal/process`. The fuzz tests held for over 100,000 random models, also with decisions and with most steps cut short.
A third found three more, also mended. A message expired although its wait had opened in time, if the instance was overfull (`TestAMessageInTheInboxDoesNotExpireWhileItsWaitLacksRoom`). A client's later write triggered a conditional event that the interruption
was about to end (`TestALaterWriteTriggersNoConditionThatAnInterruptionWillEnd`). Loading an instance sorted the names in its inbox once for each of them. The third review also added the rule about loops.
`FuzzPlacementChangesNoHistory` held for 1,999 of 2,000 new seeds. In the other, 300542, one signal moves two instances of a process to wait for one buffered message, and either may take it.
A fourth saw the tests of the rule about loops and of the overfull instance fail without their fixes, and [attacked that rule](2027-01-02-long-path-sees-later-variables.md).
