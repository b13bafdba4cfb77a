# A parent does not show its spread child's acknowledged incident

**Found by.** The independent check of clients' recorded requests at `41c8fb7b`.

**How it showed.** In up to 43 of 200 reads straight after a child's job had failed, its parent had no incident.

**Cause.** No reply waited for the child's report.

**Fix.** The report is a part of its request's hold. At first that gave a job's failure 504 while the parent's shard was down, against P9. The reply now goes without the report once that shard has been silent for 4 s (`shardhost/silent_parents.go`).

**Test.** `TestAChildsIncidentIsAcknowledgedOnceItsParentShowsIt` in `internal/shard/status_test.go`, and `TestAChildsIncidentDoesNotNeedTheShardOfItsParent` in `internal/testing/sim/outage_test.go`.

**Cost.** A request that gives a spread child its first incident, or resolves its last, takes a round trip more. The first such requests of a shard in an outage take up to 4 s, and the parent can then [be behind](2027-01-09-parent-incident-lags-outage.md).
