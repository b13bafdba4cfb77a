# Nodes that restored the latest point each chose another

**Found by** the independent check of the operator's tools at 41c8fb7b.

**How it showed.** Six nodes restored from a cluster that went on taking points. Some shards never loaded.

**Cause.** A node with another choice than the founder's joined, and then had nothing to load from.

**Fix.** The founder chooses. A node opens the backup that the catalog names before it joins, or stops and says why it cannot.

**Test.** `TestAllNodesRestoreTheFoundersPointAndThenNeedItNoMore` in `internal/testing/sim`.

**Cost.** `Restoration` has a new field, for the founder's `--restore-at`.
