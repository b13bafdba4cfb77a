# On loopback, wiped seeds founded a second cluster after a reboot

**How it showed.** The nodes of `--join` were wiped, their notes in `--mark-dir` were gone, and the rest of their cluster was out of reach. They founded a second cluster, and served until the first reached them. What they acknowledged in that time is lost.

**Cause.** Nothing on those nodes differed from their first start, and on loopback a first start needs no `millrace init`.

**Fix.** Each node notes its cluster and its data folder in `--state-dir`, which outlives both. On loopback all members share a machine, so a blank node looks at the folders of its former cluster, and needs `millrace init` if any still holds that cluster's data (`engine/lasting_note.go`). A user who has deleted all the folders, or who names new ones, begins afresh as before.

**The limit.** The notes may be lost too, or each node may have its own, as under different users. Then take one run in which the seeds start for the first time, and another in which they were wiped and their cluster is out of reach. Their flags, their files and the answers that they get are the same in both. The contract has that command line found a cluster in the first run, so it does in the second. Off loopback the project [asks for an order](2027-01-02-seeds-found-second-cluster.md) instead.

**Test.** `TestWipedSeedsOnLoopbackFoundNoSecondClusterAfterAReboot` in `internal/testing/sim/earlier_life_test.go` fails without the fix, and `TestNodesOnLoopbackBeginAfreshOnceAllTheirFoldersAreDeleted` guards the fresh start. `TestWipedSeedsOnLoopbackWithoutTheirNotesLookNew` in `known_losses_test.go` shows the limit.

**Cost.** A new flag, and one small file for each address and data folder that a node has used, which nothing deletes. It is written again when a node joins or a move begins. `up` and the other tools keep theirs in the cluster's folder.

**Review.** An independent review saw the test fail without the note, and ran real nodes with no home, with a home that cannot be written or read, and with a damaged note. All served, at most with a warning. Clusters that took turns on the same ports started, and a wiped seed waited while its peers' folders were there. One installation test wrote into the real home, and no longer does.
Another independent review checked the proof, which holds as long as a first start on loopback needs no order.

**What it acknowledged, 2027-01-09.** The audit of 41c8fb7b asked whether those writes are really lost. They stay in the data folders of the nodes that stop, and [the manual](../../docs/troubleshooting.md#when-a-node-went-on-alone) now says how to save them.
`TestWhatASplitBrainAcknowledgedCanBeBackedUpAndRestored` in `internal/testing/sim` follows those steps, and reads every acknowledged instance from the restored cluster. The engine did not change.

**With `--restore`.** A second cluster that was founded from a backup does not stop at first contact. In another history the operator has restored that backup on purpose, and a survivor of the lost cluster reaches it. Its flags, its files and the invitation are the same, and that cluster must go on.

**An attempt that lost, 2027-01-10.** The commit d67c71c3 demands `millrace init` on loopback too, and has the tools give it for a new folder.
Blank seeds then wait as they do off loopback, which ends this loss. But a real `millrace node --data DIR` still answered 503 after 12 s, and was ready within a second of the order.
The manual promises that this line founds a cluster, so every script and test harness that starts nodes on loopback would hang. Their only remedy is to give the order at each start, which brings the loss back.
By the proof above, no rule can keep that line working and stop the wiped seeds.

An independent check found that the proof holds only while a first start on loopback needs no order. That is a choice for compatibility, so the README lists this as a loss and not as a limit.
