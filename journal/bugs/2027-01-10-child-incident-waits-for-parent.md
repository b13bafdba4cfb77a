# The reply to a spread child's incident waits for the shard of its parent

**Found by** the fix of [parent-incident-lags-outage](2027-01-09-parent-incident-lags-outage.md), whose price it is.

**How it showed.** A job of a spread child failed for the last time while the parent's shard had no quorum. The incident was raised at once, but the request got 504 until that shard was back. So did the resolution of the child's last incident. The request does not address the parent, so that breaks P9.

**Cause.** The reply waited for the report to the parent without a limit, so that the parent's `hasIncident` would be linearizable.

**Something must give way.** Cut the two shards off from each other, each with its quorum and its clients. In one run the child's failure is acknowledged, and in the other there is none. The parent's shard sees the same in both, and so answers a later read of `hasIncident` alike.
So the child's request waits, or the parent's read does, or that member lags. The brief lets views lag, and forbids the other two. The parent's answer still reflects its own journal at the version that it names.

**Fix.** The reply waits for the report for half a second at most. We kept that short wait because [root-hides-incident](2027-01-09-root-hides-incident.md) would otherwise return on a healthy cluster.

**Cost.** While the parent's shard is down, such a request takes half a second. A parent that is cut off shows the change late, as in [parent-incident-lags-outage](2027-01-09-parent-incident-lags-outage.md), and the manual says so. Each such report stores one task.

**Tests.** `TestAChildsIncidentIsAcknowledgedWhileTheShardOfItsParentIsDown`, in `internal/shard` and in `internal/testing/sim`.
