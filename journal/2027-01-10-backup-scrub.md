# Verifying the backup in the background

## The problem

The cluster noticed a missing file of its last point, but a damaged one only when it merged that file. The first file of a chain is never merged, so all points of a week could be unusable without a sign.

## The choice

The catalog's leader reads the last point's files on a loop of its own, at up to 8 MiB/s. It checks what `backup verify` checks of each file: the label, the checksums, the order of the chunks and the trailer. A file is due when it is new, and then daily,
and the one that has been due longest goes first. Damaged rows make the next scheduled point a full one, through the path that a missing file takes.

None of these was built:

- **Each shard's leader reads its own chain.** That would grow with the cluster, but only the ledger can have a point begin anew, so it needs a new message. One node reads 700 GB a day, and a larger backup takes longer for each pass.
- **Deleting a damaged file.** A bad read would then destroy a sound file, and a file with one bad record still has rows to save.
- **A full point at once.** Storage that damages everything would get full backups without a pause.

## Tested

Unit tests flip and cut every byte of every file. A simulation damages rows and then the catalog, and sees the points become sound again. One real node with a folder found a changed byte after a restart, and its next point passed `backup verify`.
`TestPointsBeginAnewWhenAFileIsGoneOrDamaged` failed, because the scrub mended the point before the test had seen it broken. It now damages a file that the scrub has passed, so it still covers the merge.

It has not run against S3, and its cost on a large backup is not measured.

## Left

- A damaged file of the catalog is only reported, each minute. Its name follows from its content, and no file is overwritten, so an operator has to delete it.
- Older points, the points' own small files and full backups are not read. Pruning and `millrace_backup_timestamp_seconds` still take a damaged point for whole.
- A new leader begins again, so a cluster whose lead changes more often than a pass takes never reads the last files.
