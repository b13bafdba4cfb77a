# A new arbiter replaces nobody

An independent check of `7db3989f` found this on real nodes, and it is still open. Its report follows, with the lines and script names of that time.

- **Promises:** O12, B8. docs/growth.md says "To replace a dead machine, start a new node."
- **To see it** (`new_arbiter_replaces_nobody.py`): the `--arbiter only` node of a cluster of three dies, and a new one joins. After 60 s all groups still have the dead one,
  and `settled` is true. When one replica then dies, all writes get 503. It repeated in 3 of 3 runs. Both controls, which drain the dead node, held.
- **Cause (read):** `replaceSilent` in `internal/cluster/catalog/members.go:28` and the roll call for a new node consider only members that hold replicas.
  So the old arbiter stays until `--replace-after`, and for good with find 1.
- **Fix:** let a new arbiter take the place of a silent one.

**Test.** The script `new_arbiter_replaces_nobody.py` under `e2e/testdata/open` is expected to fail.
