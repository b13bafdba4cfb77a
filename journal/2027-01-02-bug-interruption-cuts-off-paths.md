# An interrupting event in a paused instance cut off the paths of earlier events

**How it showed.** A suspended instance got two signals inside a subprocess, and then one on the subprocess's boundary. Without the suspension the first two paths ran. With it they did not, although their variables were written. A message or a timer did the same to an instance that was paused for lack of budget.

**Cause.** An interrupting event terminated its scope when it was recorded, so that nothing inside took a further message. The paths that waited for their turn ended with it.

**Fix.** Such an event now joins the backlog (`internal/process/interruption.go`), whether it is a message, a signal, a timer, an error, an escalation, or a condition that a request has made true. The waits inside its scope close at once, so nothing later reaches them.
The event happens in its turn. If the earlier paths have ended the scope by then, it lapses, as it would have come too late without the pause. A timer then has not fired, and a message stays in the inbox for the next wait with its name and key.

**Still open.** The event interrupts whatever still runs after 1,024 steps, or after 32 steps and 30 s. A timer waits for 3 s instead. No bound can be right for every model: whether a loop ends cannot be decided, and an endless one must be interrupted.
A cancellation gives them one step, and that of a child by its parent or of an ad-hoc subprocess's paths still takes effect at once. So does a message for an instance that is at its limit of 4 MiB.
A published message that lapses in a suspended instance, or behind a long path, does not pass to another instance. Its sender has been told who took it, and could otherwise be answered only when the suspension ends.

**Test.** `internal/process/interruption_test.go`. `TestAnInterruptionLetsEarlierPathsRun` fails without the fix for each kind of event, and so do `FuzzAPauseChangesNoOutcomeOfARandomModel` and `FuzzPlacementChangesNoHistory`, which now draw interruptions.
`TestAnInterruptionWaitsForAPathThatTakesMinutes` is expected to fail, and so is `TestAMessagePassesToTheNextTakerIfASuspendedInstanceWillLeaveItsScope` in `internal/shard`.

**Cost.** The journal has the new event `INTERRUPTION_POSTPONED`, and an event for each wait that is closed early. Snapshots have new fields. An endless loop is interrupted only after those limits, and a modification of that scope is refused meanwhile.
A paused instance first runs a step, or its backlog, before it takes a published message for such an event.

**Review.** A second person found three faults, which are mended. A lapsed message with no time to live interrupted a later turn of its loop, and now expires (`MESSAGE_EXPIRED`). A briefly paused instance kept a message from the next taker. Searches showed the subscription that took it as deleted.
The tests are in the `interruption_test.go` of `internal/shard` and of `internal/process`. The fuzz tests held for over 100,000 random models, also with decisions and with most steps cut short.
