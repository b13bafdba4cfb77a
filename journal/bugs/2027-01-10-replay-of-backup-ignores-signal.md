# The replay of a backup ignored `--signal`

**Found by** an independent check of `7db3989f`.

**How it showed.** It chose all 100 active instances, where the cluster's chose the 5 that the signal had reached.

**Cause.** The judge left that condition to a search, which a backup's replay never makes.

**Fix.** Its judge reads each instance's journal for the signal.

**Cost.** That reading, only with `--signal`.

**Test.** `TestABackupOfTheLastReleaseIsReplayedAndStaysAsItIs` in `internal/tools/replay`.
