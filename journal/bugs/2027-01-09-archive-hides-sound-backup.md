# archive-hides-sound-backup

- **Found by** the independent check of the backups' fixes at 5e338119. Those fixes had caused it.
- **How it showed.** `FOLDER.tar.gz` beside a sound backup made `verify` and `--restore` fail.
- **Cause.** A name's suffix was ignored, so the archive was listed as the latest backup, and as damaged.
- **Fix.** Only a name that Millrace itself gives can be a damaged backup. This costs nothing.
- **Test.** `TestTheArchiveOfABackupIsNotListedAsADamagedOne`.
