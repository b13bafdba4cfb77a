# Nodes that `recover --gone` had given up made the survivor stop

**Found by** the independent check of suspected losses at 41c8fb7b.

**How it showed.** The two returned while the survivor was down, and a new node joined them. The survivor then stopped, and told the operator to move aside the only copy of all writes since the recovery.

**Cause.** Both sides had a catalog with a quorum, and the nodes took the higher group or version for the true history. Nothing recorded which side the operator had chosen.

**Fix.** The operator's latest order decides; see `cluster/catalog/given_up.go`. Every frame and greeting names the order that its sender follows. The cluster drops all frames from a disk that a later order has given up, and tells its node to stop. So it does with a node that has joined those. The node notes that in the file `GIVEN_UP`, and says to keep its folder, as `recover` now does. An empty disk at the same address joins as before.

**Test.** `TestGivenUpNodesStopWhenTheyMeetTheSurvivor` in `internal/testing/sim`.

**Cost.** One byte in each frame, and six after a recovery. A node that was given up no longer rejoins on its old disk, even if it has acknowledged nothing since.

**Left.** Until they meet the cluster, the two can serve their own clients. Orders that cluster version 2 recorded have no number, and keep nobody out.
