# A parent does not show its spread child's acknowledged incident

**Found by.** The independent check of clients' recorded requests at `41c8fb7b`.

**How it showed.** In up to 43 of 200 reads straight after a child's job had failed, its parent had no incident.

**Cause.** No reply waited for the child's report.

**Fix.** The report is a part of its request's hold.

**Test.** `TestAChildsIncidentIsAcknowledgedOnceItsParentShowsIt` in `internal/shard/status_test.go`.

**Cost.** A request that gives a spread child its first incident, or resolves its last, also needs the parent's shard.
