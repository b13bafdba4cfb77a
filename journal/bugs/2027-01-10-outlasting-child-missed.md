# A search by business id missed a child that outlasted its root

a46fcb10 has this bug.

**How it showed.** A root is cancelled, and ends at once. Its child waits for a `canceling` listener that no worker serves. Once the root was gone,
a search by their business id answered 200 with nothing, although the child was active. A search by `$like` or by the root's key found it.
That was seen on three real nodes with a retention of 2 s and a dedup window of a minute, for spread children and others, after an expiry and after an erasure.
With the default settings it took a week, or a day after an erasure.

**Cause.** The search asked other shards only if the id's shard had a row for a start that may have children. That row goes with the root's
request ids, and nothing told the root that a descendant was still kept.

**Fix.** The commit that sends an erasure or an expiry to a child with a business id also writes a row for that child, under a hash of the id and the parent's call tree.
A sweep asks about the child with the existing `InstanceQuery`, and deletes the row once the child and the rows under its own call tree have gone.
The root's call tree is in the id's slot, so a search that meets a row there asks all shards. The rule does not ask why a child is still there.
A spread call that is cancelled before it has named its child has a row until the cancellation is confirmed. Two kinds of child
report themselves with a new envelope: one whose parent an earlier release may have deleted, and one whose parent has lost the call in an accepted loss.
`internal/shard/erasure/outlasting_children.go` has the protocol.

| Other design, not built | Difficulty |
|---|---|
| A search that finds no root asks all shards | Each look-up of an unknown id needs them all, and a later root with the same id hides the child again. |
| A parent ends only after its children | It changes what a cancellation's reply means, and when an id is free again. |
| The root's row stays until its erasures are confirmed | It keeps the erased request id and business id for as long as a child waits, and an erasure's reply waits for those envelopes. |
| A child that is still active after its termination registers at its root's slot | It seemed the cheapest. But a spread child that learns of its cancellation only after the root's row has gone is missed until then. |
| A row under each parent, and not under its call tree | The rows would go one level for each question, so a deep chain would keep them for many windows. |

**Cost.** It was counted, and not timed. When a tree with a business id is deleted, each child costs one row, one sweep and one question, and more questions at doubling
pauses if it stays. Deleting an instance without calls or without a business id writes nothing more. A search by business id makes one more seek.
The hash stays for up to a dedup window after the last child, and until then a search by that id asks all shards. An upgrade sends one envelope for each child with a business id whose
parent is on another shard, or is gone.

**Limits.** After an upgrade, a child whose root had already gone is found once its shard's walk over the old instances has reached it.
Until then nothing on the id's shard tells of it, so the only other answer would be to make each search by business id depend on all shards during an upgrade.

**After an accepted loss,** at first only the children that were still running reported themselves, and `TestAnEndedChildWhoseRootIsLostIsKnownByItsBusinessID` shows that an ended one was missed.
Now every shard makes the walk of `erasure/repair.go`, which only the losing one did, and reports each spread child whose parent is in lost slots. That reads all kept instances once after a loss,
within the meter, and costs a row for each such child. It was not timed.

**Tests.** `TestAChildThatOutlastsItsRootIsFoundByBusinessID`, and `internal/shard/outlasting_children_test.go`. Its random test checks the invariant after every step, under late
envelopes, splits, restarts, and erasures at all levels. On three real nodes, the four cases above were found at each of five times up to 85 s. They were also missed under a46fcb10, and found after an upgrade of that cluster.
