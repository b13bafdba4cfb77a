# A request did not wait for all that its thrown signal led to

**How it showed.** A message made an instance throw a signal, whose catcher called a child. The sender's next message, which had no time to live, expired before the child waited for it. No fault was needed.

**Cause.** To avoid deadlock, a thrown signal waited only for its receivers' own waits, and not for their children, parents or signals. A throw after a pause was not followed at all.
Nor was the signal of a child that ended straight after throwing it, because the child's result took the call out of its parent's barrier. The same went for an instance that a kept message started when its key was freed.

**Fix.** Each envelope has a depth, which is the number of thrown signals between it and a request. A signal waits for its receivers' envelopes of its own depth or more, so no barrier can wait for itself (`internal/shard/barrier_depth.go`).
A paused instance's throws are followed, after any number of pauses. A parent goes on waiting for a child that has ended with envelopes unconfirmed, and an instance for such a successor.

A paused instance was still given up after 64 steps that threw, or at its first pause for throttling, in case it was an endless loop. That also hit a multi-instance with a few hundred throws.
Now the model decides (`internal/model/bpmn/endless_throws.go`). The bound applies to a process with a loop of throws that has no wait and no exit. Any other run of work is followed to its end.

**Still open.** A chain is followed for six signals. The old bound on a paused instance holds in a process that throws for ever, and once 4,096 of an instance's throws are unconfirmed, because receivers that never come to rest would fill its outbox. A message with no time to live can still miss a wait that lies behind those.

Following signals without a bound was tried, with wider names for the barriers. A chain of 20 was then safe. But each link waits for the next, so a signal that starts its own thrower
left one more envelope in an outbox for every link: 403 after 402 links, and none was ever released. Each also keeps its signal from being deleted. So one model could fill a shard, against P10, and the change was withdrawn.
A higher bound only moves the edge. No engine can tell an endless chain from a long one, so a full fix must leave such requests unknown, and must find the end of a chain without keeping its links. That needs another protocol, and was not built.

**Test.** `TestARequestWaitsForWhatItsThrownSignalLeadsTo`, `TestARequestFollowsAThrowAfterAnyNumberOfPauses`, `TestARequestFollowsAThrowAfterManyOthers`, `TestThrowsThatAreNeverConfirmedDoNotFillAnOutbox`, `TestARequestWaitsForTheSignalOfASuccessorThatHasEnded` and `FuzzPlacementChangesNoHistory` in `internal/shard` fail without the fix, and `TestEveryStartIsAcknowledged` has the endless models.
`TestARequestFollowsEveryThrownSignal` shows what is left, and is expected to fail.

**Cost.** Each link adds about five commits to the acknowledgement. Envelopes, signals and the barriers' rows have new fields.
A request into an endless loop whose exit leads to a throw [stays unknown](2027-01-02-bug-endless-work-holds-reply.md), as it does if the exit leads to a wait.
So does one into a loop of throws that has an exit and never takes it, which used to be acknowledged.

**Review.** A second person checked the part about pauses. Its test fails without it. Starts are still answered for endless loops that pause between their throws, spin beside them, or spin after one.
An endless loop whose own instance catches each of its throws [leaves its start unknown](2027-01-02-bug-endless-work-holds-reply.md), because each catch begins the count again. It did so before this change too.
