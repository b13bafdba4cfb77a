# The child of an interrupted call took a message that was sent after the interruption had been acknowledged

**How it showed.** A message interrupted a call activity, and the parent called the same process again. The sender's next message went to the old child, which had not yet heard of its termination, and the new one waited for ever. `FuzzPlacementChangesNoHistory` found it.

**Cause.** The cancellation of a call blocked no barrier.

**Fix.** Wherever calls are followed, a cancellation blocks its parent's barrier until the child and its descendants are terminated. It waits for nothing but the cancellations below it, so it cannot deadlock.
In a cluster where no call can lead straight to a wait, a child still runs on until it hears, as `docs/guarantees.md` says.

**Test.** `TestTheChildrenOfAnInterruptedCallTakeNoLaterMessage` in `internal/shard` fails without the fix.

**Cost.** A request that terminates a call takes two more commits for each level of calls below it, and is unknown while a descendant's shard is down.
A request also waits for a decision or a pause that may lead to such a termination.

**Review.** An independent review ended the call in eleven more ways, with splits. Where a decision or a pause came before a terminate event or an interrupting condition, the request was still acknowledged too early,
because only the start of a call counted as worth waiting for. Now its termination counts too, and those cases of `TestTheChildrenOfACallTakeNoLaterMessageHoweverItEnds` fail without that.
