# Points that lacked files counted as whole

**Found by** the independent check of the operator's tools at 41c8fb7b.

**How it showed.** One node came back without the shared disk. The backup's age stayed fresh, and pruning deleted the last point that verified.

**Cause.** The publisher took each shard's word that its file was written, and never looked for it.

**Fix.** It looks for every file that it has not found before. If one is missing, the point's name ends with `-incomplete`, and neither the metric nor pruning counts it. It is still written, since it restores once separate folders are copied into one. Pruning looks for all files of the oldest point that it keeps, and goes back until one has them. A full backup likewise counts only once its parts have been found.

**Test.** `TestPointsWhoseFilesAreElsewhereAreNotWhole` and `TestPruningKeepsTheLastPointThatHasAllItsFiles` in `internal/storage/backup`, and `TestAFullBackupIsNotConfirmedWithoutAllItsParts` in the simulation.

**Cost.** One more request for each new file. Nodes with separate folders may never prune, and the alert fires for them.

**Left.** Pruning does not read the files, so only `verify` notices damage inside one.
