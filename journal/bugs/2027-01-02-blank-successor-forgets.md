# A shard that had just moved forgot its first writes when its three disks were wiped

**How it showed.** The catalog lost its quorum just after a hand-over. The successor acknowledged starts, and its three nodes then returned with empty disks. They copied the sealed parent again, and answered 404.

**Cause.** Blank replicas took a successor for new as long as the catalog called its move pending, which lasts for as long as the catalog is down.

**Fix.** The proof now comes from the parent, which is sealed only after its successors are founded. Its leader tells a stalled participant that it is not sealed yet. Blank replicas that find their parent sealed count as lost.

**Test.** `TestASuccessorWhoseThreeDisksAreBlankWaits` in `internal/testing/sim/witness_test.go` fails without the fix.

**Cost.** A move begins up to two ticks later, and its messages have one more field.

**Review.** An independent review broke the fix with a [deposed leader of the parent](2027-01-02-deposed-parent-vouches.md), and mended that. Its test passed at 40 seeds, and failed with the fix disabled.
