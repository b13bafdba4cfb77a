# A point has half of a batch operation

An independent check of `7db3989f` found this on real nodes, and it is still open. Its report follows, with the lines and script names of that time.

`backup_has_half_a_batch.py`. A point that is taken while a batch cancellation is created has it on some shards only. The restored cluster cancels 4 of its 12 instances, and it stays `CREATED`.
The manual promises that a write is "included completely or not at all". It showed in 2 of 2 runs, and not in an earlier one with fewer operations. By reading, a repeat of the request completes it.
The coordinator writes to each shard by itself (`spread` in internal/frontend/batches.go), and nothing but a client finishes that.

**Test.** The repository has none yet.
