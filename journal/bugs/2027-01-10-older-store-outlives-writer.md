# An older copy of the store of documents was accepted while its last writers were down

Date: 2027-01-10
Status: mended

**Found by** an independent check.

**How it showed.** Copy the store, upload through one node of three, kill all, and start the other two on the copy. They took uploads after 2 s, and answered 503 for that document, or 409 once its writer had lost its disk. Erased bytes were back.

**Cause.** Only the writer's own disk named its latest sentinel. The other nodes had the same store, catalog and sentinels as after a proper move, so no vote of theirs could tell.

**Fix.** The commit of an upload or a removal leaves the writer's sentinel in the shard, which keeps the latest of its last 16 writers. A store must have those of every shard.
[The design](../2027-01-10-copies-of-the-store.md#the-shards-keep-the-sentinels) says when they are asked.

**What remains.** A shard without a quorum cannot answer, and must not stop the others' uploads (P9). If all the writes that a copy lacks were in such shards, and their writers are down too, the copy takes uploads until one of those is back.
Each node then refuses it at its next round, which begins every 5 s. No document is called missing meanwhile, and no removal of such a shard is forgotten. Copying one store's files into the other keeps all documents.
Writes of earlier releases have left no sentinel in a shard.

**Cost.** One row of about 800 bytes at most for each shard, which a commit rewrites. After a start, a node reads that row from each shard, and lists the store's sentinels once or twice more.
The row is in backups, but a restored or promoted cluster [heeds only its own sentinels](2027-01-10-restore-refuses-live-copy.md).

**Tests.** `TestAnOlderCopyIsRefusedAfterItsLastWriterHasLostItsDisk` and its neighbours in `internal/gateway/documents`, and `TestAnOlderCopyOfTheDocumentsIsRefusedWhileItsWriterIsDownOrWiped` in `e2e`, which fails with `7db3989f`.
Two older tests need the copy to be admitted, and now empty the shard's row for that.
