# A parent that was cut off shows its child's incident late

**Found by.** The remainder of [root-hides-incident](2027-01-09-root-hides-incident.md).

**How it showed.** A spread child's incident is acknowledged while its parent's shard has been silent for 4 s. The parent's `hasIncident` is behind until the report arrives.

**Cause.** The request does not wait for that shard any longer.

**Tried.** Until 59772396, the child's request waited for the report without a limit. A job's failure then got 504 for as long as the parent's shard was down.

**Open up to cluster version 3.** Cut the two shards off from each other, each with its quorum and its clients. In one run a child's job fails, and in the other it does not. The parent's shard sees the same in both, and so answers a read alike. If that
answer is `false` it is wrong in the first run, and if `true` in the second. So one of the two requests must be refused:

- To refuse the child's is what was tried.
- To refuse the parent's makes every read, search and count of an instance with spread children need all their shards, which for a wide one is every shard. The parent's shard cannot know of the cut at once either, so each read would have to ask them.

P9 forbids both, since neither request addresses the other instance. The parent's answer does reflect its own journal at the version that it names (P4, P6).

**Test.** `TestAParentThatWasCutOffShowsItsChildsAcknowledgedIncident` in `internal/shard/status_test.go` was expected to fail.

**Mended.** Safety comes before P9, so under cluster version 4 [the child's reply waits](../2027-01-10-no-timeout-on-safety.md) without a limit again. That broke P9, so cluster version 5 [lets this member lag](2027-01-10-child-incident-waits-for-parent.md) like a view.
