# A shard whose three disks were blank, or merely swapped, started again empty

**How it showed.** The three nodes of a cell returned with empty disks, or each with its neighbour's data folder. They were ready at once, logged nothing, and answered 404 for every acknowledged instance.

**Cause.** Three blank replicas took their group for a new one.

**Fix.** A group begins only if one of its replicas has proof that it is new. A blank node stores a random id and greets the others with it, the first change of the catalog records the founders' ids, and a node deletes its id once its log has recorded its
first replicas (`engine/first_disk.go`). So the proof is as old as the cluster, and no node can act on a cache of the catalog that lacks it. For a successor the proof is [its parent's word](2027-01-02-blank-successor-forgets.md). Replicas that are all blank without proof count as lost.
A node also logs an error if its data folder holds another member's files and not its own.

**Test.** `TestAShardWhoseThreeDisksAreBlankWaits`, `TestNodesOnEachOthersFoldersWait` and `TestAnOnlyReplicaThatRebootsWithoutItsFilesWaits` in `internal/testing/sim/witness_test.go` fail without the fix. The exhaustive search wipes three disks, and
the random runs swap folders. The three reproductions now wait, and answer no 404.

**Cost.** A shard now waits if all its replicas are blank, and so does an only replica that reboots without its log. A blank node writes one more file.

**Review.** An independent review reran the reproductions, and saw the test fail without the proof. Wiping a successor while the catalog was down still lost starts, which is mended. Losses of power, crashes and reboots during the founding and during a move needed no operator in 60 timings each; see `internal/testing/sim/unaided_test.go`.
