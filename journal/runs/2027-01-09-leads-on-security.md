# The leads on security from the checks of 41c8fb7b

Each lead about tokens, tenants or the protocols was tried on a real node, unless the table says otherwise.

| lead | result |
|---|---|
| A file of tokens is read while it is being copied. | Shown and [mended](../bugs/2027-01-09-copied-token-file-refuses-all.md). |
| Claims are matched without regard to case. | Shown and [mended](../bugs/2027-01-09-lookalike-claims-win.md). |
| `nbf` may be ahead. | 240 s got 200, and 400 s got 401. That is the library's allowance for clocks, and the manual now states it. Expiry has none. |
| A refused grant is sent twice. | [Mended](../bugs/2027-01-09-refused-grant-sent-twice.md). Tried only in a unit test. |
| A tenant's token gets the shards from `/api/v1/cluster`. | It gets the topology, as the manual says that every role does, without activity or others' queues. A shard's instances, backups and timers got 403. No bug. |
| `GetBatches` gives the creator's scope. | Only a caller who may read all its processes got it. It has the name that `actor` has too, and no groups or other roles. Three other tokens got NOT_FOUND. No bug. |
| A plain `read` token sees no backups in the audit log. | Shown. A backup is of all tenants, and that token reaches only the default one. `admin`, and `read` with `tenant:*`, see it. No bug. |
| `/metrics` ignores a named tenant. | Shown for an admin, and mended. `/api/v1/timers` is not counted by tenant, and is refused to tenants' tokens. |
| `millrace index list` mixes tenants. | Shown for an admin, and mended. |
| One tenant can take all 100 indexes. | Shown. The manual says that limits are shared, and the refusal says to declare the index in the model. Left, as a missing quota. |
| One tenant's new index holds up others' statistics. | Mended. Tried only in `TestStatisticsAwaitOnlyTheIndexOfTheirOwnProcess`. |
| A tenant's internal prefix shows in a journal. | It fits [queued-input-shows-tenant-mark](../bugs/2027-01-09-queued-input-shows-tenant-mark.md), which is mended. The random requests were not run again. |
| A poll for several tenants returns to a dropped line. | [Mended](../bugs/2027-01-09-poll-rejoins-dropped-line.md). Tried only in a unit test. |
| A REST start ignores a version tag. | Shown and [mended](../bugs/2027-01-09-rest-version-tag-ignored.md). |
| A refusal does not allow a ping, and a slow reader of a stream is cut off. | Both are mended. Tried only in `internal/gateway/rpc/pulse_test.go`. |
| Behind HAProxy, a refusal arrives as CANCELLED. | With HAProxy 2.6 and a bad token, none of 400 calls of up to 30 KB did, and 187 of 200 of 500 KB. With grpc-go, at 55b86ba7, 198 did. RFC 9113 allows the reset after a whole answer, so it is left. |
| A read that waits is judged only as it begins. | Waits for a version and for the end both got NOT_FOUND after a migration out of the caller's process. No bug. |
| The refusal of a compression lacks `grpc-accept-encoding`. | True by reading, and left. Its text names gzip. |
| An upgrade with TLS and tokens, and TLS between nodes. | Three such nodes went from 41c8fb7b to cluster version 3. At each step a bad token got 401, a reader's write 403 and another tenant's read 404, and a repeated start got its first key. No bug. |
| Tokens at a node that is cut off. | With the other two nodes paused, it still answered 401 and 403, and refused reads with 503. No links were cut. No bug. |
| SASL and TLS to Kafka. | `e2e/kafka_linux_test.go` has them against a real broker, with a wrong password too. |
| Exporters with different roles share cursors. | [Mended](../bugs/2027-01-09-export-passes-processes.md). |
| A model's `Accept` header follows a redirect to another host. | [Mended](../bugs/2027-01-09-redirect-drops-write.md). |
| Connectors in tenants. | One bug was [mended](../bugs/2027-01-09-tenants-share-default-group.md). |
| Tenants' shares of requests and timers. | [Measured](../bugs/2027-01-09-tenants-have-no-quotas.md). |
| The console offers a reader Send and Deploy, keeps the banner of an ended session, and hides a failed sign-out. | [Mended](../2027-01-09-console-faults-and-tests.md). |

These leads are not about security, and were not tried: a large poll on a slow link during a stop, a paused job stream that delays a stop within its limit,
unsent jobs that stay leased until their lease ends, a late 504 without a quorum, and those about backups and the pinned clock.

At d592930e, the reproductions of all 41 listed bugs of access, clients and protocols held. Their controls were not run. The four fuzz targets of the two servers each ran for
45 or 60 s, and found nothing.
