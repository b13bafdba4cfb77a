# A search by business id misses a child that outlasts its root

This bug is open, and a46fcb10 has it too.

**How it shows.** A root is cancelled, and ends at once. Its child waits for a `canceling` listener that no worker serves. Once the root is gone,
a search by their business id answers 200 with nothing, although the child is active. A search by `$like` or by the root's key finds it.
That was seen on three real nodes with a retention of 2 s and a dedup window of a minute, for spread children and others, after an expiry and after an erasure.
Within that minute, all were found. With the default settings it takes a week, or a day after an erasure.
By the code, a child that has ended later than its root is missed too, for that much of the end of its retention.

**Cause.** The search asks other shards only if the id's shard has a row for a start that may have children. That row goes with the root's
request ids. Nothing tells the root that a descendant is still kept.

**Designs.** None was built.

| Design | Difficulty |
|---|---|
| A search that finds no root asks all shards | Each look-up of an unknown id needs them all, and a later root with the same id hides the child again. |
| A parent ends only after its children | It changes what a cancellation's reply means, and when an id is free again. |
| The root's row stays until its erasures are confirmed | Each child must confirm for all below it, perhaps after weeks, and an erasure's reply waits for those envelopes. |
| A child that is still active after its termination registers at its root's slot | It is the cheapest. It needs a new envelope, row and sweep, and a conversion for the children that are waiting already. A spread child that learns of its cancellation only after the row has gone is missed until then. |

**Test.** `TestAChildThatOutlastsItsRootIsFoundByBusinessID` is expected to fail.
