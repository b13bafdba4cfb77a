# A migration dropped a job's acknowledged result

**How it showed.** An output mapping failed, and the operator migrated to a version without mappings and resolved the incident. The instance went on without the result.

**Cause.** The result had been made local for the old mappings to read, and nothing told it apart from other local variables. In the other direction, new mappings did not see a result that was held for lack of room.

**Fix.** A token remembers which local variables its result has created, and propagates those if it is left without output mappings. Mappings see a held result.

**Test.** The last model of `internal/process/testdata/scenarios/migration`, and `TestMappingsThatAMigrationAddsReadAHeldResult` in `internal/process/mapping_test.go`. Both fail without the fix. The original reproduction now holds.

**Cost.** A new destination in the journal, a new field in snapshots, and one more pass over the names of a result that has output mappings.

**Review.** An independent review read the fix, saw its test fail with the heart of the fix removed, and ran the original reproduction again, which holds.
A third found two neighbours, which are mended. The results of an ad-hoc subprocess's worker were still dropped when a migration removed its output mappings, and a call that keeps its child's variables back propagated them all. `internal/process/repair_test.go` has a test for each.
