# An event subprocess started after a terminate end event

**How it showed.** In random models with suspensions, a process went on after its terminate end event had completed. A published message had come too late to interrupt a subprocess,
stayed in the inbox, and then started an event subprocess of the process. Without any pause, a message did the same while the end event waited for its `end` listener.

**Cause.** A scope's event subprocesses stopped listening only if the end event waited for `canceling` listeners. A subprocess completes together with its terminate end event,
but the process completes only when its step has no work left, and draining the inbox is such work.

**Fix.** They also stop listening when the end event's `end` listener begins, and those of the process when the end event completes.
If the instance pauses before it completes, a modification activates nothing in it, because its event subprocesses would not listen.

**Test.** In `internal/process/inbox_test.go`, `TestNoEventSubprocessStartsAfterATerminateEndEvent`, `TestNoEventSubprocessStartsDuringTheListenerOfATerminateEndEvent` and
`TestAModificationDoesNotReviveAProcessWhoseEventSubprocessesHaveStopped` each fail without their part of the fix.

**Cost.** A modification gets 409 if it would activate an element in a scope whose event subprocesses have stopped in these ways, or in a process that has nothing left after an interrupting one.
A journal in which an event subprocess did start that late can no longer be replayed.

**Review.** None yet.
