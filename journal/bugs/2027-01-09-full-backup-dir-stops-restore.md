# full-backup-dir-stops-restore

- **Found by** an independent check of the fixes to restores, as a lead.
- **How it showed.** A read-only backup was not restored if `--backup-dir` was full or out of reach. 41c8fb7b restored it.
- **Cause.** The fix of [two-restores-share-keys](2027-01-02-two-restores-share-keys.md) stops a restore whose only place for a claim fails.
- **Fix.** A full disk still shows the claims of earlier restores. So the restore goes on, and the founder writes its claim once there is room, unless it has stopped by then.
- **What stays.** Storage that fails may hide an earlier claim. Going on could then reuse keys, which is worse than a refusal that loses nothing. The error now says to name another `--backup-dir` if that one is lost.
- **Test.** `TestAReadOnlyBackupIsRestoredBesideAFullBackupDirAndClaimedOnceThatHasRoom` in `internal/cluster/restore`.
