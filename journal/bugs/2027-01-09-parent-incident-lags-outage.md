# A parent that was cut off shows its child's incident late

**Found by.** The remainder of [root-hides-incident](2027-01-09-root-hides-incident.md).

**How it showed.** A spread child's incident is acknowledged while its parent's shard has been silent for 4 s. The parent's `hasIncident` is behind until the report arrives.

**Cause.** The request does not wait for that shard any longer.

**Still open.** While the two shards cannot reach each other, either the child's request fails, or the parent's read fails, or they disagree. P9 forbids the first two, since neither addresses the other instance.

**Test.** `TestAParentThatWasCutOffShowsItsChildsAcknowledgedIncident` in `internal/shard/status_test.go` is expected to fail.
