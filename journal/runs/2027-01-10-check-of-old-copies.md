# A check of the fixes for old copies of disks and of the documents

An independent check tried `4d39a8a0`, `ad63a81b` and `970fc1df` on real nodes on one machine. Each "machine" was a set of folders for the data, the marks and `--state-dir`,
and a reboot was a kill that took the marks. The chart, the image and the unit were read and imitated in that way, and not run. Most cases ran once.

## Found

[A restored cluster took no uploads on a copy of the store that was made during uploads](../bugs/2027-01-10-restore-refuses-live-copy.md), in both runs. `ad63a81b` had caused that, and it is mended.

## What held

| Case | Result |
|---|---|
| All nodes stop or are killed, and return without marks, as pods do on their volumes and machines after a loss of power | They serve, with every write and document. |
| A rolling restart in which each node loses both marks and `--state-dir`, and then a reboot of all | The same |
| All restart with a new `--state-dir`, stay idle, and reboot | The same |
| An upgrade from `7db3989f` with neither marks nor `--state-dir`, and then those three cases | The same |
| `millrace up` upgraded, restarted, and with its folder renamed and copied | The same |
| A promotion with the same store, and then a reboot of all | The same |
| Nodes restart one by one and all at once under uploads | All 1,263 and 1,547 documents of two runs read whole, and no node called the store an older copy. |
| All lose both marks and `--state-dir`, as containers do that are made anew by the `docker run` of `7db3989f` | They wait, as the changelog says. `millrace recover --accept-data-loss` then loses nothing. |
| Two move at once, and then restart or reboot on the copies, or the third reboots | They take no write until one is back. `7db3989f` took writes. |
| A fenced replica moves before its absent peer, with it, or before the fence's holder | They take writes. The originals then answer 503, and never 404. |
| Two replicas, or one and the arbiter, move at once | With the other two up, they take writes, and the originals later answer 503. With one of those down, they take none. |

## The proofs

- **[two-older-copies](../bugs/2027-01-02-two-older-copies.md) holds** for restored machines. For two moves it needs a premise that it does not state: a copy's machine must not be told from the original's by its name,
  its hardware or its inode numbers. That is true where a pod takes its volumes to another machine, and a cloned volume looks the same. So no rule ends the loss, though inode numbers could expose copies that are made file by file.
- **[lone-founder-goes-on](../bugs/2027-01-02-lone-founder-goes-on.md) holds.** A cluster of one must go on after a loss of power, and a machine that is set back with its flags sees the same.
- **[loopback-seeds-found-again](../bugs/2027-01-02-loopback-seeds-found-again.md) holds only if a first start on loopback needs no order.** That is the manual's promise. The contract words the founding alike for all addresses, and off loopback
  an order is already needed. By its own record, the attempt ends the loss and costs compatibility. So this limit is a choice, and it has not been shown that no fix exists.

## The changed tests

- `TestNoObjectIsCalledMissingWhileTheNodeThatWroteItIsAwayOrHasAnotherStore` and `TestAWriterThatReturnsToAnOlderCopyWaitsForItsFiles` had to change, since they need the copy to be admitted. But they had become **weaker**.
  A silent shard makes every such read fail, so the whole package passed with `confirmCurrent` switched off. They now empty the shard's row, as after an earlier release's writes, and both fail without that check.
- `TestAnOlderCopyIsRefusedAfterItsLastWriterHasLostItsDisk` is stricter. It and the two new tests of the shards' evidence fail if that is ignored.
- The changes in `e2e/documents_copies_test.go`, `rest_test.go` and `known_losses_test.go` only move code, mask a random value and reword a comment.

## Leads

- An admission while one shard of a larger cluster has no quorum, and all of this with a bucket, were not tried on real nodes.
- A listing of a large, busy folder might still miss one twice and cost a node its admission for a moment.
- Until an upgrade switches, the earlier program runs and the log names no machine. A copy from that time is not known to have moved.
