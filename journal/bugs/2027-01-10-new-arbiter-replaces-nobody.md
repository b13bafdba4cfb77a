# A new arbiter replaces nobody

- **Found by** an independent check of `7db3989f`, on real nodes.
- **How it showed.** The `--arbiter only` node of a cluster of three died, and a new one joined. All groups kept the dead one until `--replace-after`, so the death of one replica stopped all writes.
- **Cause.** Only members that hold replicas were asked to answer when a node joined, and only those were replaced.
- **Fix.** After a change of the members, the catalog's leader also calls the roll of the nodes that are only arbiters. One that no group needs yet replaces one that is silent.
- **Cost.** None.
- **Test.** `TestANewArbiterReplacesADeadOne` in `internal/testing/sim`.
