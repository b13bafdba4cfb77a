# A dead node is never given up

An independent check of `7db3989f` found this on real nodes, and it is still open. Its report follows, with the lines and script names of that time.

- **Promises:** O11, O37, B8.
- **A dead arbiter** (`dead_arbiter_never_dropped.py`). Three nodes are in three zones, an `--arbiter only` node is in a fourth, and `--leader-zone`
  names the third node's zone. The arbiter dies. After twelve times `--replace-after`, all groups still have it, and `status` says "No move is needed".
  When one replica then dies, all writes get 503 or 504. The arbiter stayed in 6 of 6 runs. Both controls, without `--leader-zone`, held.
- **A dead new node** (`dead_joiner_never_given_up.py`), without any arbiter. A seventh node dies just after it has joined, and is never given up.
  Then the fifth node dies. One of its shards stays on two disks, and the cluster does not settle. That repeated in 4 of 4 runs, and both controls held.
  When the first node died instead of the fifth, the cluster healed.
- **Cause (read; it predicted both cases):** only a node that leads a group may give another up (`internal/engine/membership.go:93`). A node without replicas
  is watched only by those 1, 2, 4, 16, … places after it on the ring (`internal/cluster/catalog/map.go:270`, `internal/engine/holdings.go:190`). With a leader zone,
  none of those may lead. The replicas of a group do not watch its arbiter. The planner then waits for ever for the silent node that it has put in a cell.
- **Fix:** let any node that is in touch with a leader give up a neighbour, and let leaders watch their arbiters.

**Test.** The script `dead_node_never_given_up.py` under `e2e/testdata/open` is expected to fail.
