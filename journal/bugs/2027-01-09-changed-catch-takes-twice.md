# A deployment between two attempts doubled a record

**Found by** the independent check of the connectors at 41c8fb7b.

**How it showed.** Records are taken twice, and the partition does not stop, if a catch event gets a message id between a crash of connect and its restart.

**Cause.** The note beside an offset covered only start events.

**Fix.** It names the versions that were deployed, and a repeat is planned by those. See [the decision](../2027-01-09-connectors-across-changes.md).

**Test.** `TestKafkaGroups`. The check's own script now has no verdict: it holds all replies back, so the read of the deployments that comes before a batch never ends, and no record is sent. The subtest "records whose answers were lost are taken once" is that script with one change: its relay holds the replies back only from the first record on.
With the program of 41c8fb7b it fails, because a record is taken twice. It is stricter in that it does not accept a stopped partition. Another subtest keeps the record in doubt with a suspended process.

**Cost.** The note has the field `edition`. A webhook call has no note, and is [recognised in another way](2027-01-09-changed-message-id-acts-again.md).
