# A request did not wait for all that its thrown signal led to

**How it showed.** A message made an instance throw a signal, whose catcher called a child. The sender's next message, which had no time to live, expired before the child waited for it. No fault was needed.

**Cause.** To avoid deadlock, a thrown signal waited only for its receivers' own waits, and not for their children, parents or signals. A throw after a pause was not followed at all.
Nor was the signal of a child that ended straight after throwing it, because the child's result took the call out of its parent's barrier. The same went for an instance that a kept message started when its key was freed.

**Fix.** Each envelope has a depth, which is the number of thrown signals between it and a request. A signal waits for its receivers' envelopes of its own depth or more, so no barrier can wait for itself (`internal/shard/barrier_depth.go`).
A paused instance's throws are followed. A parent goes on waiting for a child that has ended with envelopes unconfirmed, and an instance for such a successor.

**Still open.** Instances can answer each other for ever, and a loop can throw for ever, yet their starts must be answered. So there is a bound: six signals in a chain, and 64 pauses before a throw, or one for throttling.
A message with no time to live can still miss a wait that lies behind those. A higher bound would only move the edge.

**Test.** `TestARequestWaitsForWhatItsThrownSignalLeadsTo`, `TestARequestWaitsForTheSignalOfASuccessorThatHasEnded` and `FuzzPlacementChangesNoHistory` in `internal/shard` fail without the fix, and `TestEveryStartIsAcknowledged` has the endless models.
`TestARequestFollowsEveryThrownSignal` shows what is left, and is expected to fail.

**Cost.** Each link adds about five commits to the acknowledgement. Envelopes, signals and the barriers' rows have new fields.
