# Documents, and watching a journal

A parcel firm could not attach a customs invoice of 2 MB. The upload got 501, a form with a file picker 400, and a variable 413. It
could not push a tracking update either: `minVersion` answers 503 after seven quiet seconds, and twenty such watchers fired a paging alert.

## What each feature does with the rest of the system

This was written before the code.

| | Documents | Watching |
|---|---|---|
| Suspension | Nothing changes. A document is no input of an instance, so it can be uploaded for a suspended one, read, and deleted, and it expires on time. | The suspension and the resumption are events. In between, a wait is quiet and gets 200. |
| Migration | A document belongs to the instance's key, which stays. Its `processDefinitionId` is only a label, and is not rewritten. | Versions go on counting. The caller's roles are judged again whenever the wait ends, since the instance may have left its process. |
| Split | Every row begins with the slot of the document's id, so one successor has all rows of a document. Objects are not named after shards, and do not move. | A wait at the old shard ends with the seal, and the client's node asks the successor from the same version. |
| Failover | The leader keeps nothing in memory. Each step of an upload can be repeated. If the uploading node dies, its reservation lapses and its object is removed. | The leader's waiters are only in memory. The client's node asks again, and a client of a dead node resumes by version. |
| Restore | A backup has the rows, and the store has the bytes. The restored cluster needs the same store or a copy. A document that was removed since has a row and no bytes, and says so. Later objects are unknown and are left alone. | The journal may be shorter than what the client has seen. A wait from beyond its end must not pass for a quiet one. |
| Erasure | Erasing an instance deletes the documents that name it, before the erasure is acknowledged. The bytes go within seconds of that. An upload that is under way is refused. | The wait ends, and gets 404. |
| Tenant | The id is qualified like any name, and an upload can name only an instance of its own tenant. An object's name has nothing that a client chose. | As for reading the journal. A business id is looked up in the caller's tenant. |

## Decisions for documents

**The shard knows every object.** The first plan wrote the bytes, then the row, and swept orphans by listing the store. That was not built. A listing
costs as much as the store is large, and a restored cluster would take all later uploads for orphans. So an upload first reserves its object in the log. That
costs one more commit, and nothing ever lists the store. `internal/shard/documents` has the protocol.

**The shard completes the object's name.** At first the node chose all of it (commit "Store documents in a folder or a bucket, with their rows on the shards"). I believed that a name could
then never come back. `TestEachDocumentHasItsObjectAndNoOtherObjectStays` failed at seed 6, turn 239, with a document that had no bytes. A late copy of the reservation can
bring back a name that has been discarded and removed, and a late copy of the commit then makes it the document's. Now each reservation has a new serial, and the same seeds pass.

**Uploads go through the node's disk.** Streaming straight to S3 needs parts of at least 5 MiB in memory, which is all of a usual file. Clients also send the metadata after the
file. With a file on the disk, memory is flat, and nothing over the limit reaches the store. It costs a write to the page cache.

**Only an erasure deletes an instance's documents, and not the end of its retention.** In Camunda's API the key only describes the document, so its users expect no deletion, and the
reference may have been passed on to other instances. The price is that nothing finds the documents of an instance whose retention is over.

**A reference is what a lesser role needs.** Grants name processes and job types, and a document belongs to neither: one uploaded for a start has no instance yet.
So a worker or a clerk must show the content's hash. Somebody who knows both the id and the content can therefore confirm that the document exists.

**Links are served by the nodes.** S3's signed URLs would not work for a folder, and would outlast a deletion until the bytes go. This adds one route that needs no token. A node looks up 32 links at a time.

**A wrong guess about clients.** Camunda's Java client 8.9.0 sends a batch's metadata in something that is not UTF-8, and was refused. Reading it as Latin-1 gave back `ünë.txt`.

## Decisions for watching

A wait for events is one more kind of the wait for an instance's end, so it has that one's limits and its retries after a failover or a split. The leader holds it for two seconds at a time, and each
new attempt judges the caller's scope again. So 10,000 quiet watchers cost 5,000 reads a second, which has not been measured. A stream of server-sent events is a loop of such waits in the gateway.

## Measurements

`scripts/bench-documents.sh` has three nodes, Versity's S3 gateway and the Java client 8.9.0 share four cores of a busy machine, and kills a node about every ten seconds while files are uploaded.
The client repeats a failed upload at the next node. Each row is one run. An idle node's peak was 96 to 102 MB. A killed node's peak counts from its restart.

| Files | Kills | Upload | Failed attempts | Read back with the right hash | Peak memory | Data that a node gained, not counting zero bytes | Objects 12 s after deleting all |
|---|---|---|---|---|---|---|---|
| 1,000 of 5 MB, before the shard named objects | 3 | 30.7 s | 37 | all, in 7.3 s | 126 to 134 MB | 1.06 MB, with the deletions | 3 |
| 12 of 200 MB, likewise | 2 | 22.6 s | 4 | all, in 4.3 s | 101 to 126 MB | 0.03 MB | 0 |
| 200 of 5 MB, after it | 1 | 6.3 s | 14 | all, in 1.8 s | 112 to 127 MB | 0.24 MB | 1 |

The objects that stayed should be those of killed uploads, whose reservations lapse after 15 minutes. No run waited for that.

## State of the work

### Built and tested

| What | How |
|---|---|
| The rows: repeats, expiry, lapsed reservations, erasure of a tree, an erasure during an upload, splits | `internal/shard/documents_test.go` |
| The rows through a failover, a split and a restore | `internal/testing/sim/documents_test.go` |
| The five operations and links with a folder, the limit, bad input, roles, tenants, safe serving, a missing or damaged store | `internal/node/documents_test.go` |
| S3, the Java client, and killed nodes | the script above, by hand |
| `millrace up` with its own folder | one upload and download, by hand |
| The REST connector's three kinds of body | `internal/connect/outbound/documents_test.go`, against a mock of a node |
| `wait=` through a failover and a split, with 16 watchers | `internal/testing/sim/watching_test.go` |
| Server-sent events, `Follow` and `journal --follow` | unit tests against a mock of the engine, and one of the server's flushing |

Six existing tests were loosened for the new routes, and somebody else should check them. In `internal/node`, the tests of roles and of tenants leave the doors of documents to
`documents_test.go`, and `security_test.go` knows of the public link and of the requests that only a node may send. In `internal/gateway/rest`, the scripts, the fuzzer and the test of stray members skip the routes that need a store.

### Built, but never run

1. The console's file picker and preview, and the `blob:` sources in its policy. They only pass the type check. Run `make test-console`; the new case is in `tasks.spec.ts`. It has no PDF, and none for a clerk's role.
2. `useDocumentRoutes` in `e2e/routes_test.go`, and Schemathesis on the new routes, which should also be given `--documents`.
3. The connector against real nodes, documents in `millrace dev`, a link over TLS, and the renewed timeout of a slow upload.
4. Watching on real nodes. `internal/node` was last run before watching was written, before an upload's request got the instance's key as its first field, and before a folder's objects moved into `objects`.
5. The whole simulation, and the rest of `e2e`.

### Left to do

1. **Raise `record.RulesRevision` and run `make renew-fixed-log`.** The fixed log still replays to the same rows, but an earlier build does not know the new commands. The log should get an upload.
2. **Measure the main job.** It has gained only a few comparisons and a pointer in each envelope, and, with `--documents`, one read of each shard every five seconds. The limit of 1% is not shown.
3. **A node cannot tell that its store is not the others'.** With a private folder, or if it starts while the disk is not mounted, it acknowledges uploads that get 409 elsewhere, and takes others' objects for removed. A marker in the store, with an id from the catalog, would refuse that. It could also keep a rehearsal of a restore from deleting the live cluster's bytes.
4. An accepted loss, or a backup between the steps of an upload, may take the instance's note of a document and leave the document. An erasure then misses it. Nothing repairs that yet.
5. One caller can fill a node's room for uploads, of 100 files, so that others get 503. It needs a share for each tenant. A deletion should also be let through on a nearly full disk, as an erasure is.
6. Metrics and an alert for the store's failures and for waiting discards, a test with S3 in `make test-s3`, `--documents` in `deploy/`, methods in the Go client, and `storeResponse` in the connector.
7. Documents and watchers in the generated stories, in `verify` and in `docs/guarantees.md`.
8. **Watching by business id.** An id can pass to a later instance, so a stream that resumes must keep its key: look the id up once, and make the events' ids `KEY-VERSION`.
9. **Business ids for instances that start from a message or from Kafka.** Not begun.
10. 10,000 watchers on a node, and their delay after a commit, are not measured. Waits count in `millrace_request_seconds{operation="get_journal"}`, which no alert on latency uses, but the dashboard shows.
11. After a restore, a journal that has grown past a watcher's version again is not noticed, and the watcher gets events of another history. The version needs the shard's generation beside it.

Items 3, 4 and 11 follow from reading the code, and have not been shown by a run. Each can lose data or answer wrongly, so it needs a fix, or a known issue with its test, before a release.
