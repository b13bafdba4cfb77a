# Nodes that were given up rejoined, and dropped what they had acknowledged

**Found by** the independent check of suspected losses at 41c8fb7b.

**How it showed.** The two acknowledged 20 starts while the survivor restarted. They then took its changes of the catalog, and deleted their replicas without a word.

**Cause, fix and cost** are those of [given-up-nodes-oust-survivor](2027-01-09-given-up-nodes-oust-survivor.md).

**Test.** `TestGivenUpNodesStopWhenTheyMeetTheSurvivor/they_serve` in `internal/testing/sim`.
