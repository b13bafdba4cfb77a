# A stale `--state-dir` let a shard forget acknowledged writes

**Found by** reading the fix of [lost-disk-beside-reboot](2027-01-09-lost-disk-beside-reboot.md), which brought it in with `fc579292`.

**How it showed.** In the simulation, A and B acknowledged 24 starts without C. A lost its data folder, its `--state-dir` was set back, and B's whole machine was restored. The shards went on, and answered 404 for those starts. At 41c8fb7b they wait.

**Cause.** A believed the testament in its `--state-dir`. That folder is stale if it was restored, was not mounted for a while, or had stopped taking writes, and nothing on the machine shows that after a reboot.

**Fix.** The testament is kept in the high-water mark, which is never stale: it is written before anybody hears of a batch, is removed if it cannot be written, and ends with the boot. The lasting receipts again only ever speak against a log, unless `--trust-state-dir` is set.

**Rejected.** Stopping the log while `--state-dir` fails would cover only one of the three causes. Comparing the times of the three nodes' last writes would not cover copies that were made as the third went down.

**Test.** The stale cases of `TestALostFolderBesideAnOlderMachineStillWaits` in `internal/testing/sim` fail without the fix. `internal/raft/wal/testament_test.go` covers the mark, and the exhaustive searches try wipes both with a testament and without.

**Cost.** A node that reboots *and* loses its folder while a peer reboots has no testament, so that shard waits for an operator again, as at 41c8fb7b. `--trust-state-dir` avoids that.
The mark grows by 40 bytes for each group, after the part that earlier builds read. A vote no longer needs a sync of `--state-dir`.

**Later,** [testaments were removed](2027-01-09-stale-testament-on-former-machine.md).
