# A queued timer start followed the acknowledgement of its definition's deletion

**How it showed.** Under overload, an instance started 0.8 s after the deletion had been acknowledged with all nodes reached. `a46fcb10` does it too.

**Cause.** A leader that knows of a deletion proposes no more of its timer starts, but a batch that it has proposed before may still be queued. The deletion did not wait for that shard.

**Fix.** The deletion of a version with a timer start event has a rollout to the shard of the process id. A leader logs the update that confirms a rollout only once the shard has no schedule of a deleted version left, and none is on its way. Proposing one after the other would not do, because they are in different flows. What a shard's commands do has not changed.

**The price.** Such a deletion gets 504 while that shard is down. Every shard logs one empty update for it, as for a signal start event. On that one shard, other rollouts wait until the schedule has been replaced.

**The neighbours,** from reading the code. An ordinary start, a conditional start and a call get their version on the node that sends them. One that was sent before the acknowledgement can therefore be logged after it, and one that is sent later cannot get that version. The start or the call is still unanswered then, so it counts as having come before the deletion. A timer start has no request that could overlap in this way. Waiting for those would make every deletion need every shard.

**Test.** `TestATimerStartThatIsQueuedDoesNotOutlastItsDeletion` in `internal/testing/sim`, in which four of six seeds fail without the fix.

**Why the neighbours are not mended** (start-logged-after-deletion). A start that is unanswered when the deletion is acknowledged overlaps it, so a linearizable history may put it first.
A call begins with its parent's `CHILD_REQUESTED`, and each attempt to deliver it chooses the version anew, so it overlaps in the same way. No design can end the overlap without waiting for every shard:
a leader may have appended the start just before it was cut off, and its successor must then commit it. A check at the leader would only shorten the overlap, at a cost for every start. The guarantees now say so.

An independent review has kept the call as a known issue. It has no request that is still unanswered, so a client can see the acknowledgement, then no child, and then one of the deleted version.
The guarantees used to rule that out.
