# A restore from S3 took far more memory than the node's budget

**Found by** an independent check, on real processes.

**How it showed.** A node with a budget of 256 MiB took 647 MiB to restore 250 files, against 194 MiB from a folder.

**Cause.** Each open file buffered 2 MiB, and a restore has the whole chain of each of its shards open.

**Fix.** A process's downloads share 16 MiB by the sizes of their objects, so the large first file of a chain keeps large ranges. The first case now takes 200 MiB, against 192 MiB from a folder.

**Cost.** More requests. On loopback that restore takes about 20 s, against 5 s from a folder, and storage that is far away was not measured. Each open file still gets 64 KiB, so memory grows by that with each.

**Test.** `TestManyOpenDownloadsShareTheirMemory` in `internal/storage/s3`.
