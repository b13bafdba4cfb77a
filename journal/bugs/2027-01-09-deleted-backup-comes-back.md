# deleted-backup-comes-back

- **Found by** following a lead of the independent review of the limits: a wiped node wrote a part of a deleted backup, which stopped `--restore`.
- **How it showed.** In the simulation, the latest full backup was deleted before the catalog had noted it as whole. Its folder came back with only the file `catalog`, and a restore refused to pass over it.
- **Cause.** The catalog's leader saves that file again before it confirms a backup, and so did each later leader. The run that gave the lead was not kept, so it may have had another cause.
- **Fix.** Nothing is saved into a folder that is missing or empty.
- **Test.** `TestTheConfirmationOfADeletedBackupDoesNotBringItBack` in `internal/testing/sim`.
- **Cost.** One more listing for each full backup.
