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
| Restore | A backup has the rows, and the store has the bytes. The restored cluster needs the same store or a copy, and removes nothing until it is made the store's owner. A document that was removed since has a row and no bytes, and says so. Later objects are unknown and are left alone. | The journal may lack what the client has seen, and have other events under those versions. A wait that goes on from another history gets 409. |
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
new attempt judges the caller's scope again. So 10,000 quiet watchers cost 5,000 reads a second. A stream of server-sent events is a loop of such waits in the gateway.

## Three faults that a review found

Each has one rule, and tests that fail when the rule is taken out.

**A store that is not the cluster's, or not its own.** A node with a private folder acknowledged uploads that nobody else could read, and took others' objects for removed.
A restored copy deleted the live cluster's bytes. Now the catalog names a marker in the store, and the marker names the store's owner. A node checks it before and after
each write and each page of removals, and only the owner removes; see `internal/gateway/documents/marker.go`. That costs two small reads for each upload.
The id is in the marker's name, so that no store has to offer an exclusive create. Two other rules were rejected:

- Never removing inherited objects. After a real disaster, an erasure would leave the bytes for good.
- Taking over once the owner falls silent. A cluster that is down for maintenance looks like one that is gone.

So an operator edits the marker, also after a promotion, and an alert fires while deleted documents wait for that. A stale copy of the store has the marker too, and is not noticed until an object is missing.

**An erasure that misses a document.** A loss at either shard, or a backup between the steps of an upload, leaves the document and the instance in disagreement. That includes an erasure
which the document's shard has confirmed and then forgotten. After any restore or loss, every shard now attaches its documents again, and an erased instance answers with the erasure; see
`internal/shard/documents/repair.go`. An upload that spans a loss is refused, since the walk may have passed its place. An erasure during the walk is acknowledged before such a document goes.
Sending the attachment as an envelope would have mended only the backup.

**A watcher that gets another history.** A page now names its history, which is the last block of keys that a rollback has skipped, or zero for an instance that is younger than the last rollback.
A wait that goes on must name the same. Leaving it out means zero, so a client that knows only versions works until a rollback, and is then refused. The generation alone misses accepted losses,
and a hash of the last event can be the same in two histories. The price is that all watchers of older instances begin again after a restore, even those who had seen nothing that was lost.

## Two wrong answers that a check found

**A copy of the store passed for the store.** Now the marker's name includes the store's location: the folder's inode number, or the endpoint, bucket and prefix.
A move takes a marker that an operator writes, after which the catalog names only that one. The price is that all nodes must see the same inode number, or use the same endpoint.
No network file system was tried. Three other rules were rejected without being built:

- A new marker whenever a node starts. One node on a stale copy would take the store from all the others.
- A new marker for each upload. Every upload would pass through the catalog.
- Each shard demands its latest object. Different shards could settle on different copies.

**cloned-disk-passes** remained, since a clone of a disk keeps its inode numbers. [A vote of the nodes](2027-01-10-copies-of-the-store.md) has since replaced this rule.

**An erasure passed a lost attachment.** Now a loss counts as repaired only when every shard's attachments are confirmed, and until then the losing shard keeps its erasures unfinished, which holds back their replies.
That covers children too, which a refusal of the request would not. The price is that those erasures wait for all shards, also in a cluster without documents.
A restore has no such end of its repair, so erasures do not wait after one. That is safe only if no backup has an upload's commit without its attachment, which the check did not see, but no test proves.

## Measurements

`scripts/bench-documents.sh` has three nodes, Versity's S3 gateway and the Java client 8.9.0 share four cores of a busy machine, and kills a node about every ten seconds while files are uploaded.
The client repeats a failed upload at the next node. Each row is one run. An idle node's peak was 96 to 102 MB. A killed node's peak counts from its restart.

| Files | Kills | Upload | Failed attempts | Read back with the right hash | Peak memory | Data that a node gained, not counting zero bytes | Objects 12 s after deleting all |
|---|---|---|---|---|---|---|---|
| 1,000 of 5 MB, before the shard named objects | 3 | 30.7 s | 37 | all, in 7.3 s | 126 to 134 MB | 1.06 MB, with the deletions | 3 |
| 12 of 200 MB, likewise | 2 | 22.6 s | 4 | all, in 4.3 s | 101 to 126 MB | 0.03 MB | 0 |
| 200 of 5 MB, after it | 1 | 6.3 s | 14 | all, in 1.8 s | 112 to 127 MB | 0.24 MB | 1 |

The objects that stayed should be those of killed uploads, whose reservations lapse after 15 minutes. No run waited for that.

Those runs came before the marker.

`go test ./e2e -run TestWatchersSee -v -watchers 10000 -watched-writes 500 -watched-phase 8s` opens 10,000 streams on one node, each for an instance of its own, and half of them by business id.
It writes 500 times a second, kills another of the three nodes, and then grows the cluster to five, which splits shards. The nodes and the test shared four cores of a machine whose load was 40 to 60,
and were built without the profile. In all three runs, every stream had exactly its journal, none had to connect again, and the watched node counted no failed request. The alerts themselves were not evaluated.

A commit lies between an event's time and the acknowledgement of its write, so the table has the p99 of the delay from both, in milliseconds. The first run did not record the second.

| Phase | From the event's time | From the acknowledgement |
|---|---|---|
| Calm | 25, 65, 85 | 31, 16 |
| Failover, and 8 s after it | 152, 97, 29 | 83, 23 |
| Split, and 8 s after it | 227, 68, 77 | 44, 58 |

The medians from the event's time were 3 to 8 ms, and the longest delay 455 ms. **The target of 50 ms at p99 is not met here.** The calm phase varies as much as the others, which suggests waits for a core,
but no profile was taken. The node needed `--max-connections 11000`, since the default is at most 10,000.

## State of the work

| What | Test |
|---|---|
| The rows: repeats, expiry, erasure, splits, losses and restores | `internal/shard/documents_test.go`, `journal_history_test.go` |
| The marker, and each tenant's share of the room for uploads | `internal/gateway/documents` |
| Drawn faults, a failover, a split and a restore | `internal/testing/sim`: `tracking_test.go`, `documents_test.go`, `watching_test.go` |
| The routes, bad input, roles, tenants and a damaged store | `internal/node/documents_test.go`, and the scripts and the fuzzer of `internal/gateway/rest` |
| Real nodes: a folder and S3 with a killed node and a drill, the Go client, `millrace dev`, TLS, the connector, watchers | `e2e/documents_test.go`, `s3_test.go`, `watching_test.go` |
| The console's picker, and the preview of an image | `console/test/tasks.spec.ts` |
| An upload that takes 39 s, which is longer than a request may | once, by hand |

In a form's expressions, a picker's key hides the variable of that name. So a preview of what is already stored needs another variable.

### Left to do

1. **Business ids for instances that start from a message or from Kafka.** Not begun. An id is unique because its start goes to its slot, but a message starts its instance in the slot of its correlation key, in the
   commit that takes the message. If the two differ, the start has to become an envelope that can be refused, and the message must wait for the holder's end. A connector's plain start could give
   an id at once, but request ids are scoped by it, so a new version with another expression would start a repeated record twice.
2. The main job's cost is not measured. It has gained a few comparisons and two pointers in each envelope, and, with `--documents`, one read of each shard every five seconds.
3. `storeResponse` in the connector, documents and watchers in `millrace verify`, and an upload in the fixed log.
4. The console's preview of a PDF, and its picker under a clerk's role, have not been run. Nor has the case of the new alert in `alerts_test.yml`, which needs `promtool`.
5. Waits count in `millrace_request_seconds{operation="get_journal"}`, which no alert on latency uses, but the dashboard shows.
