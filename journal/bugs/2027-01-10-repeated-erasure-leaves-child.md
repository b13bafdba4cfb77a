# A loss brought back the children of an erased instance for good

**Found by** an independent check of the operator's tools at `7db3989f`.

**How it showed.** An accepted loss brought back 39 spread children whose parents' shards had lost nothing. Repeats of the erasures got 204, and all 39 stayed readable.

**Cause.** The parent's journal, which named the children, was gone, and the repair asked only running children about their parents.

**Fix.** The losing shard asks about the parent of every child from another shard. One that has been erased answers with the erasure, so no repeat is needed. Documents already had that rule. A repeat does not wait for this walk.

**Cost.** The losing shard reads each of its instances once more, and sends one envelope for each such child. There is a new kind of sweep.

**Test.** `TestAChildIsErasedAgainIfOnlyItsShardHasLostTheErasure` in `internal/shard`.
