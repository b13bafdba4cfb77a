# A review of four late fixes

The reviewer wrote none of them. Real node processes of 5adb1798, unchanged, were driven over REST on four crowded cores. The retention was 2 s and the dedup window a minute in the runs with call trees.

## Found

- [A moment without the store of documents could shut a node out for good](../2027-01-10-copies-of-the-store.md#what-a-check-found). Nothing was lost, and it is fixed.
- [The argument about an older copy of the store](../bugs/2027-01-10-older-store-outlives-writer.md) does not show that no fix exists. Its entry now has a design.

## What held

For [children that outlast their root](../bugs/2027-01-10-outlasting-child-missed.md), five shapes of tree were cancelled, and half of them erased. Each search by business id was compared with one by `$like`. Rows were counted in the stopped nodes' stores.

| Run | Result |
|---|---|
| Two tenants, a backup under load, its restore, splits from 3 to 7 shards, and five kills | All 80 ids agreed each time, and no row was left. |
| A killed cluster of a46fcb10, and its backup | That release missed all 20 ids in each run. All 40 agreed after the upgrade and after the restore, and no row was left. |
| Trees of 5,000 and 3,000 children, and 707 small ones | The envelopes ceased within 80 s of the last child, and no row was left. Other starts took at most 0.6 s, against 0.14 s before. |
| Two of five nodes down while 3,000 children waited | Searches and messages for ids on the live shards took at most 0.07 s. |
| A root, three middle instances and a leaf set aside | All agreed. Each child that is set aside keeps its row for good, so searches by its id go on asking all shards. |
| [Arbiters](../bugs/2027-01-10-arbiter-on-former-machine.md#the-review): `--state-dir` emptied on up to four nodes, and then a reboot of all after which one stays down. Seeds 1 to 3, with neither flag of trust and with each | All 30 rounds served within 3.5 s, and kept all 950 starts. The fix for floors was only read. |
| Documents: 24 kills, older disks, wipes, copies and unmounts, seed 2 | All 599 were read whole, and 257 deleted ones stayed deleted. |
| [`lz.Pack`](../bugs/2027-01-10-packing-a-run-is-quadratic.md): 18,741 inputs of up to 16 MB with runs, near repeats and Fibonacci words | All came back. The slowest took 22 ns of processor time for each byte. Each comparison is now bounded by a constant or by what is then copied. |

Two runs were repeated for faults of the scripts: one lacked `millrace-v3`, and the clients of the documents' seed 1 died at the first kill. A full store and S3 were not run.

## A lead

`OnCall` in `internal/shard/calls/spread.go` ignores it when `submit` refuses a cancellation, as that does if the envelope exceeds 1 KiB and the child's queue is full.
A cancellation now carries the business id, so by our count one of 256 bytes with a history of 16 signals can just exceed that. The child would then run on.
It also needs 1,024 inputs or 16 MiB queued at a child that its parent has not yet heard of. `TestAFullQueueTakesALargeCancellationOfASpreadCall` then showed it, and `submit` now exempts cancellations.
