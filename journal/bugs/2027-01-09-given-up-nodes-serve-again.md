# Nodes that were given up rejoined, and dropped what they had acknowledged

**Found by** the independent check of suspected losses at 41c8fb7b.

**How it showed.** The two acknowledged 20 starts while the survivor restarted. They then took its changes of the catalog, and deleted their replicas without a word.

**Cause, fix and cost** are those of [given-up-nodes-oust-survivor](2027-01-09-given-up-nodes-oust-survivor.md).

**Test.** `TestGivenUpNodesStopWhenTheyMeetTheSurvivor/they_serve` in `internal/testing/sim`.

**The limit.** Until that contact they serve. Take one history in which C is dead and A and B restart, and another in which C is cut off from them, is recovered with `--gone`, and they restart. No message from C reaches them in either, and their disks are the same.
A shard must outlive one dead node, so they serve in the first history, and therefore in the second. A lease would not help, because two of three must be able to renew it. Only the operator can keep them down, as the command demands.

`TestGivenUpNodesThatAreCutOffServeAndKeepWhatTheyAcknowledged` shows the limit. It also shows that they stop at first contact, and that what they acknowledged can be backed up and restored.

**The independent check of the proofs at 45e0d0f3**, by reading. It holds.

**Narrowed on 2027-01-10.** The proof leaves out the storage of the continuous backup, by which a message from C can reach them. The cluster now leaves a file there for each node that it has given up, with the number of the order.
A node that finds its own, from a later order than it follows, stops. It looks as it starts and every two seconds, so one that has been running goes on for up to about four seconds after the order.
The file for the order alone would not do, because a node that was kept may also be behind it. This costs each node one more listing of a small folder every two seconds.
`TestGivenUpNodesThatReachOnlyTheStorageStop` shows it. `TestGivenUpNodesThatAreCutOffAddNoPoints` now removes those files, so that its two nodes still run.
