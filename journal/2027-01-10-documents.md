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
