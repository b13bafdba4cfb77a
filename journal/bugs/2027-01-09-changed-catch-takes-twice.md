# A deployment between two attempts doubled a record

**Found by** the independent check of the connectors at 41c8fb7b.

**How it showed.** Records are taken twice, and the partition does not stop, if a catch event gets a message id between a crash of connect and its restart.

**Cause.** The note beside an offset covered only start events.

**Fix.** It names the versions that were deployed, and a repeat is planned by those. See [the decision](../2027-01-09-connectors-across-changes.md).

**Test.** `TestKafkaGroups`. The check's own script now has no verdict: it holds all replies back, so the read of the deployments that comes before a batch never ends, and no record is sent. The test keeps the record in doubt with a suspended process instead, and then does the same kill, deployment and restart.

**Cost.** The note has the field `edition`. A webhook call has no note, and can still be doubled in this way.
