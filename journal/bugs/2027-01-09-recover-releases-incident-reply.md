# A recovery releases the reply for a child's incident

**Found by.** The independent check of clients' recorded requests at 4b37015e.

**How it showed.** During `millrace recover`, a job's failure was acknowledged 2 s before the parent showed the incident.

**Cause.** The repair after a loss reported the incident again, which replaced the report that held the reply.

**Fix.** A report without a hold takes over those of the one that it replaces. The reply still [does not wait](2027-01-09-parent-incident-lags-outage.md) for a shard that has been silent for 4 s.

**Test.** `TestAParentThatWasCutOffShowsItsChildsAcknowledgedIncident` in `internal/shard/status_test.go`.

**Cost.** None.
