# An arbiter shares a zone with a replica

An independent check of `7db3989f` found this on real nodes, and it is still open. Its report follows, with the lines and script names of that time.

- **Promises:** O37, B8. docs/operations.md says that a shard gets no arbiter from the zone of one of its replicas.
- **To see it** (`arbiter_in_zone_of_replica.py`): four nodes are in zone a and two in zone b, all with `--arbiter also`. Two of six shards have both a replica and their
  arbiter in b. When b is lost, 51 of 120 writes fail, although every shard has two replicas up. `status` had warned only of zone a.
  It repeated in 4 of 4 runs. Both controls, without arbiters, had no failure.
- **Cause (the placement is confirmed):** `crowds` in `internal/cluster/catalog/arbiters.go:30` looks at zones and machines only if there are three or more.
  `zoneRisksOf` in `internal/gateway/rest/zones.go:28` ignores arbiters. By reading, two machines have the same fault, and so has a cluster of three zones that has given one up.
- **Fix:** choose an arbiter only if no zone or machine can then stop a shard that it could not stop before, and count arbiters in the warning.

**Test.** The script `arbiter_in_zone_of_replica.py` under `e2e/testdata/open` is expected to fail.
