# One wrong clock made the cluster take full backups without pause

**How it showed.** With a backup every 6 h and the catalog leader's clock 7 h ahead, the cluster took six in 22 s.

**Cause.** The schedule compared the machine's clock with a time from the catalog's log.

**Fix.** It goes by `Engine.Time`, which a quorum of clocks agrees on.

**Test.** `TestTheScheduleOfBackupsGoesByTheAgreedTime` in `e2e/backup_test.go` fails without the fix. The reproduction now takes one backup.

**Cost.** None.

**Review.** An independent review read the fix and ran the reproduction again, which took one backup.
