# A pause or a cut of 12 s discarded a half-finished copy

**Found** by an independent check. A wiped node had staged 200 MiB. After a pause or a cut its copies began again from nothing,
although a kill of the same length resumed them.

**Cause.** The receiver gave a transfer up after 10 s without an answer, by its own clock, and deleted what it had staged. A move had
the same fault twice more: its leader abandoned it after 10 s of a node's silence, and forgot after 10 s what log an observer needed.

**Fix.** The receiver counts only the requests that it repeats while some replica is in touch, so its own absence does not count.
Both the receiver and a move's leader wait for a silent node for twice as long as the copy has taken, and five minutes at most
(`handoff.ExtraTimeout`). The log is kept for an observer for as long.

**Cost.** If a node dies for good in a long copy, the next attempt begins up to five minutes later.

**Still open.** A replica that is needed for a quorum fast-forwards its log, and its copy would then leave a gap. So the absence of
*another* replica still begins a member's copy again, once. It could fetch that gap as an observer does.

**Tests.** `TestACopyOutlastsAnInterruption` and `TestAMoveOutlastsAnInterruption` in the simulation.
