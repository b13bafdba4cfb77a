# An order to set aside can panic

An independent check of `7db3989f` found this on real nodes, and it is still open. Its report follows, with the lines and script names of that time.

**Promise:** O15. **Script:** `order_halts_shard_for_good.py`. It showed in 2 of 2 runs, and in the trial before.

In a halt by `cache-weight-halts-shard`, the status offers `--instance`. That order panics, and runs before the entry in every replay. The status then
says that no command or instance is to blame, or asks for the same order again. After a restart of all nodes, 8 and 11 of 30 instances of another process could not be read.
By the code, no later order can help, and a mended build will run this one and so give up an instance for nothing.

**Cause, confirmed by the stack.** `Table.SetAside` calls `Remove`, which calls `cache.drop` (`internal/shard/instances/journal.go:407`) on the cache that the replay has filled.

**Fix.** Call `Shard.Reload` before an order, so that it depends on the rows alone. Let a later order withdraw one that has panicked.

**What was done.** An order now runs on empty caches, which ends the case that was seen. That has no test, since the panic that showed it is gone. An order still cannot be withdrawn.
