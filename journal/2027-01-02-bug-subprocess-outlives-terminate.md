# An event subprocess started after a terminate end event

**How it showed.** In random models with suspensions, a process went on after its terminate end event had completed. A published message had come too late to interrupt a subprocess,
stayed in the inbox, and then started an event subprocess of the process. Without any pause, a message did the same while the end event waited for its `end` listener.

**Cause.** A scope's event subprocesses stopped listening only if the end event waited for `canceling` listeners. A subprocess completes together with its terminate end event,
but the process completes only when its step has no work left, and draining the inbox is such work.

**Fix.** They also stop listening when the end event's `end` listener begins, and those of the process when the end event completes.
If the instance pauses before it completes, a modification activates nothing in it, because its event subprocesses would not listen.

**Still open.** If the job of the first `end` listener cannot be created, the end event has an incident and the event subprocesses go on listening. One that starts then outlives the end event.
This was so before the fix too, and no fix has been tried.

**Test.** In `internal/process/inbox_test.go`, `TestNoEventSubprocessStartsAfterATerminateEndEvent`, `TestNoEventSubprocessStartsDuringTheListenerOfATerminateEndEvent` and
`TestAModificationDoesNotReviveAProcessWhoseEventSubprocessesHaveStopped` each fail without their part of the fix.
`TestNoEventSubprocessOutlivesATerminateEndEventWithAnIncident` is expected to fail.

**Cost.** A modification gets 409 if it would activate an element in a scope whose event subprocesses have stopped in these ways, or in a process that has nothing left after an interrupting one.
A journal in which an event subprocess did start that late can no longer be replayed.

**Review.** A reviewer who did not write the fix saw the three tests fail without it, found the open case, and kept the fix. A modification that moves the token away from the `end` listener
used to succeed, and now gets the 409 too if the scope has event subprocesses. Of 399 random models that ran with and without the fix, one differed, in which an event subprocess had started after the end event.
More than 800 others, with listeners and incidents on terminate end events, modifications and migrations, showed no panic and no fold that differed from the live state.

An earlier random run had panicked in `postponeInterruption`. The test helper `end` had delivered a signal to a decision's wait. The engine cannot do that, because its only call of `Runner.Signal` is
for a `SignalWait`. The seeds pass once the helper evaluates the decision.
