# An empty `--restore` founded a cluster with no data

**Found by** the independent check of unusual clusters at 41c8fb7b.

**How it showed.** With `$BACKUPS` unset, the runbook's command gave a cluster that was ready and had no instance.

**Cause.** The node took the empty text for no flag.

**Fix.** It refuses the empty argument. An empty `MILLRACE_RESTORE` still means none, since files of settings often have such lines.

**Test.** `TestAnEmptyRestoreFlagFoundsNoBlankCluster` in `cmd/millrace`.

**Cost.** A script that passes `--restore ""` on purpose must leave it out.
