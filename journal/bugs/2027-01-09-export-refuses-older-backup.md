# The export refused the backup of an earlier generation

**Found by** reading the first fixes of the connectors.

**How it showed.** After two restores in a row, it refused a restore of the first cluster's backup, and then one of the branch that this had left.

**Cause.** A cursor kept only the last place at which its history had forked.

**Fix.** It keeps all of them, as a tree, and goes back to the last commit that its cluster shares with the one that was backed up.

**Test.** `TestPostgresFollowsARestoreOfAnyClusterThatItHasRead`.

**Cost.** One column in `millrace_cursors`. The backup of a cluster that the export has never heard of is still refused.
