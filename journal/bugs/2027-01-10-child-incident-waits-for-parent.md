# The reply to a spread child's incident waits for the shard of its parent

**Found by** the fix of [parent-incident-lags-outage](2027-01-09-parent-incident-lags-outage.md), whose price it is.

**How it shows.** A job of a spread child fails for the last time while the parent's shard has no quorum. The incident is raised at once, but the request gets 504 until that shard is back. So does the resolution of the child's last incident. The request does not address the parent, so that breaks P9.

**Proof that no fix exists.** Cut the two shards off from each other, each with its quorum and its clients. In one run the child's failure is acknowledged, and in the other there is none. The parent's shard sees the same in both, and so answers a later read of `hasIncident` alike, which is wrong in one of them.
So either the child's request or the parent's read has to wait. To let reads wait would make each read, search and count of an instance with spread children need all their shards, also on a healthy network. To let the request wait costs only those that change `hasIncident`.

**Tests.** `TestAChildsIncidentIsAcknowledgedWhileTheShardOfItsParentIsDown` in `internal/shard/status_test.go` is expected to fail. It requires that the incident is raised, and that a failure with retries left is acknowledged.
`TestAChildsIncidentIsAcknowledgedOnlyOnceTheShardOfItsParentIsBack` in `internal/testing/sim` checks the replies, and that the parent is right as soon as the repeat is acknowledged.
