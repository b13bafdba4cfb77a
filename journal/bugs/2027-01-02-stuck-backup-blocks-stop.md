# Backup storage that hung kept a node from stopping

**How it showed.** While a bucket accepted connections and did not answer, a stop took 47 s, and a request for a backup 50 s.

**Cause.** A stop waits for the loop that writes backups, whose writes cannot be cancelled. The request waited for the same loop without a deadline.

**Fix.** Writes to the storage run beside that loop, which stops waiting for them half a second into a stop (`internal/storage/backup/abandon.go`). That covers a network disk as well as a bucket. The request is answered as unknown at its deadline.

**Test.** `TestBackupStorageThatHangsHoldsUpNeitherARequestNorAStop` in `internal/node/restart_test.go` fails on both counts without the fix. The original reproduction now holds.

**Cost.** A backup's compressed data is copied once more. An abandoned write can leave a temporary file, as a crash does.

**Review.** An independent review read the fix and ran the reproduction again, which held.
