# A point had half of a batch operation

**Found by** an independent check of `7db3989f`, on real nodes.

**How it showed.** A point that was taken while a batch cancellation was being created had it on some shards only. The restored cluster cancelled 4 of its 12 instances, and it stayed `CREATED`.

**Cause.** A node writes an operation, and each order for it, to every shard by itself, and nothing but a client finished that.

**Fix.** In a restored or promoted cluster, the catalog's leader reads the unfinished operations of the backup, and sends each to all shards, as a repeat of its request would.
It leaves one that had been `CREATED` for over a minute before the backup, since that got 504 and its client may not expect it to go on.

**A wrong guess.** The first version sent the operations as the list has them, which is without their filters. The test therefore has a process that must be spared.

**A bug that the fix caused.** A shard that got the operation late also took the instances that it had started by then. An independent check started instances as soon as
a restored cluster was ready, and 51 of them were cancelled, in 3 of 6 restores. Now a shard says whether its part is older than the restore, and the others then end their parts at the
backup's last key. That also holds for a repeat or a resumption. It costs one field of `Batch`.

**Cost.** One read of all shards by each new leader of a restored cluster's catalog.
An erasure by data whose filter the other shards had dropped ends as `FAILED`, and says so.

**Test.** `TestARestoredClusterCompletesABatchOperationThatOnlySomeShardsHad` in `internal/testing/sim`.
