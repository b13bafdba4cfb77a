# An accepted loss left the rows of an earlier exporter in place

**Found by** the independent check of the operator's tools at 4b37015e.

**How it showed.** `millrace_instances` had 50 rows for 20 instances.

**Cause.** Lost rows are found by their commit, which those rows do not have.

**Fix.** They go by the time of the last event that the shard has kept, which the feed gives. Those of that very millisecond are looked up in their journals.

**Test.** `TestPostgresSetsAsideTheLostRowsOfAnEarlierRelease`.

**Cost.** One scan of the shard's rows for each loss. If retention has passed the last kept event, such rows stay.
