# Nodes that were given up went on as a second cluster

**Found by** the independent check of suspected losses at 41c8fb7b.

**How it showed.** Each side took a deployment while they were apart. After they met, all three nodes stayed ready, and each side answered 404 for the other's instances. Each had asked its own catalog who was right.

**Cause, fix and cost** are those of [given-up-nodes-oust-survivor](2027-01-09-given-up-nodes-oust-survivor.md).

**Test.** `TestGivenUpNodesStopWhenTheyMeetTheSurvivor/they_deploy` in `internal/testing/sim`.
