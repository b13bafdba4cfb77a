# One node with a shorter retention deleted the histories of the shards that it led

**How it showed.** In a cluster that kept 90 days, one node was restarted with `--retention 3s`. It joined and was ready, and 27 to 34 of 90 journals were gone after 10 s. Only the log warned.

**Cause.** Each term began with the leader's own flags. `--dedup-window` went the same way, and the catalog's leader pruned backups by its own `--backup-keep`.

**Fix.** The three [belong to the cluster](../2027-01-10-cluster-settings.md).

**Test.** `TestOnlyACommandChangesWhatAClusterKeeps` in `e2e`, and `settings_test.go` in `internal/cluster/catalog` and `internal/shard`.
