# An event subprocess started after a terminate end event

**How it showed.** In random models with suspensions, a process went on after its terminate end event had completed. A published message had come too late to interrupt a subprocess,
stayed in the inbox, and then started an event subprocess of the process. Without any pause, a message did the same while the end event waited for its `end` listener,
or had an incident because the job of that listener, or of the process's, could not be created.

**Cause.** A scope's event subprocesses stopped listening only if the end event waited for `canceling` listeners. A subprocess completes together with its terminate end event,
but the process completes only when its step has no work left, and draining the inbox is such work.

**Fix.** They stop listening whenever a listener or an incident holds up an end event that has emptied its scope, and those of the process when the end event completes.
An incident of a `start` listener comes before the termination, which then ends whatever has started meanwhile.
If the instance pauses before it completes, a modification activates nothing in it, because its event subprocesses would not listen.

**Test.** In `internal/process/inbox_test.go`, `TestNoEventSubprocessStartsAfterATerminateEndEvent`, `TestNoEventSubprocessStartsDuringTheListenerOfATerminateEndEvent` and
`TestAModificationDoesNotReviveAProcessWhoseEventSubprocessesHaveStopped` each fail without their part of the fix.
So do `TestNoEventSubprocessOutlivesATerminateEndEventWithAnIncident` and the tests in `internal/process/terminate_end_test.go`, which combine each listener's incident
with a resolution that fails, a suspension, a migration and a modification. The harness checks the rule after each step of every test.

**Cost.** A modification gets 409 if it would activate an element in a scope whose event subprocesses have stopped in these ways, or in a process that has nothing left and no longer waits for one of them.
One that moves the token away from the terminate end event is accepted, unless the process's `end` listeners have begun, and the event subprocesses listen again.
A journal in which an event subprocess did start that late can no longer be replayed.

**Review.** A reviewer who did not write the fix saw the three tests fail without it, and kept its first version. The reviewer found the case of the incident, and that a token
could no longer be moved away from the `end` listener. Both were fixed afterwards. Of 399 random models that ran with and without the fix, one differed, in which an event subprocess had started after the end event.
More than 800 others, with listeners and incidents on terminate end events, modifications and migrations, showed no panic and no fold that differed from the live state.

A second reviewer saw the tests of those two fixes fail without them, and ran random models that were aimed at held-up end events, with the real budget of a step and with one of a single unit. These showed two more ways to a scope that did not listen.
A modification that moved a token to a terminate end event left the scope so during that event's `start` listener. And a modification could revive a process with nothing left, whose waits a postponed interruption had closed before it lapsed.
The scope now listens in the first case, and the second gets 409. The last two tests in `terminate_end_test.go` fail without these changes.

A third reviewer saw those two tests fail, and kept the changes. About 10,000 accepted modifications at held-up end events, also in suspended instances and in subprocesses, left no scope deaf and no replay that differed.
An instance whose timer event subprocess has fired can still be modified, whether it is suspended or not. By the code, the new refusal meets only a process with nothing left, which would have completed but for its pause.

An earlier random run had panicked in `postponeInterruption`. The test helper `end` had delivered a signal to a decision's wait. The engine cannot do that, because its only call of `Runner.Signal` is
for a `SignalWait`. The seeds pass once the helper evaluates the decision.
