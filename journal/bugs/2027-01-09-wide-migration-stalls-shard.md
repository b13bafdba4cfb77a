# wide-migration-stalls-shard: each reopened wait carried 64 others

**Found by.** The independent check of extreme use at `41c8fb7b`.

**How it showed.** Migrating one instance with 10,000 waits for one message and key to another process stopped its shard for 15 s or more. With long names all three replicas panicked.

**Cause.** Each wait is closed and opened again. Each of those envelopes decoded 64 earlier ones with all that they carried, and carried their updates. The dry run counted only the runner's work.

**Fix.** The waits of one step share an allowance of 8,192 earlier updates, after which each carries only the oldest. The rule for updates that were not read covers the rest: doubt goes in the messages' favour. What an earlier envelope carries is no longer decoded. The dry run of a migration or a modification weighs the texts of the waits that it opens, and refuses more than 4 MiB.

**Test.** `TestReplacingManyWaitsOfOneMailboxIsBounded` in `internal/shard`, where one entry allocated 24 GB before.

**Cost.** A migration that reopens over 4 MiB of names and keys gets 413. That is about 4,000 waits with the longest names, and more than an instance can have with names of 20 bytes.

**`set-aside` after a panic.** No request is known to panic any more, so this was tried on three nodes of a build that was patched to panic at one value of a variable. All three replicas halted. The `set-aside --command` that `status` named revived the shard within a second, and the instance could be cancelled.
