# A path writes its own message back over an earlier path's result

**Found by** the independent check of the fix of [start-listener-undoes-own-result](2027-01-09-start-listener-undoes-own-result.md). `41c8fb7b` keeps the result, but there the path never sees its own message.

**How it showed.** The first path set `order.paid` during a second message's start listener. The second path mapped `order.seen`, or called an empty process, and `paid` was gone.

**Cause.** That path sees its own `order`, and whatever it writes is built on that.

**Narrowed.** A nested output is merged into the instance's value, and what a child hands back unchanged is left out. `TestNeitherAMappingNorAChildBringsAPathsOwnValueBack` shows both.

**What remained.** A worker, a script or a child that writes the whole variable replaces the newer value. Nothing tells that from a write that is meant, and dropping it would lose an acknowledged result.
Hiding the message from its path would bring back [start-listener-mixes-messages](2027-01-09-start-listener-mixes-messages.md), which is worse.

**Cost.** After such a mapping, the path sees the instance's value.

**Closed by a ruling, and not by a fix** (2027-01-10). The engine behaves as before. A worker that returns what it was given undoes a parallel result
just the same without any listener, so this is a race in the model. The manual describes it, and a deployment warns of the listener. See [the reasons](../2027-01-10-warnings-and-causes.md#races).

**Tests.** `TestAWorkerThatReturnsItsPathsOwnValueWritesItBack` in `internal/process`, which was an expected failure, and `TestAWorkerThatReturnsWhatItWasGivenUndoesAParallelResult`.
