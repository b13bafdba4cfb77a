# A message's status reads EXPIRED and later DELIVERED

**How it showed.** A timer opened a wait during an outage between two shards. The message's status read `EXPIRED` until the outage ended, and the wait then took it.

**Cause.** The key's shard answers from what it knows, and cannot tell a wait that it has not heard of from no wait at all. A request that opens a wait is now held until the mailbox knows, so only timers, and requests that are not acknowledged yet, are left.

**Still open.** No fix has been tried yet. A read that would say `EXPIRED` could first ask every shard, as a search does, and say `BUFFERED` if one has such a wait or does not answer.

**Test.** `TestAMessageThatWillBeDeliveredDoesNotReadExpired` in `internal/shard/known_issues_test.go` is expected to fail.
