# In two zones, one could hold all three replicas of a shard

**Found by** the independent check of operations at 41c8fb7b.

**How it showed.** Three nodes joined from a second zone, or one of three zones was drained. Half of the shards then had no copy outside one zone, so the runbook for the loss of a zone found nothing to recover.

**Cause.** Placement ignored zones unless there were three, since one of two holds a quorum anyway. The same held for machines.

**Fix.** A zone or a machine holds at most its share of a group's replicas, rounded up: one if there are three or more, and two if there are two.

**Test.** `TestPlacement` and `TestEveryLayoutComesToRest` in `internal/cluster/catalog` now demand a replica in each of two zones or machines. With two, the first allows one replica above the least possible load unless all cells have three nodes.

**Cost.** Existing clusters in two zones or on two machines move some shards after the upgrade. A small second zone holds a replica of every shard, as a small third one always did.
